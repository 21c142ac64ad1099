#if UNITY_5_3_OR_NEWER
using UnityEngine;

namespace ZoneDb
{
    /// <summary>Keeps guests in the game's PlayerPrefs.</summary>
    internal sealed class DefaultGuestStorage : IGuestStorage
    {
        const string Key = "zonedb.guests";

        public string Load() => PlayerPrefs.GetString(Key);

        public void Save(string text)
        {
            PlayerPrefs.SetString(Key, text);
            PlayerPrefs.Save();
        }
    }
}
#else
using System;
using System.Diagnostics;
using System.IO;
using System.Reflection;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;

namespace ZoneDb
{
    /// <summary>Keeps guests in the file zonedb/PROGRAM/guests of the user's local application data.</summary>
    internal sealed class DefaultGuestStorage : IGuestStorage, ILockable
    {
        /// <summary>The mode 0700.</summary>
        const int OnlyOwner = 0x1c0;
        /// <summary>LOCK_EX and LOCK_NB.</summary>
        const int ExclusiveOrFail = 6;
        const int LockWithinMs = 5000;

        static bool IsUnix => Environment.OSVersion.Platform == PlatformID.Unix;

        static string Folder => Path.Combine(
            Environment.GetFolderPath(Environment.SpecialFolder.LocalApplicationData, Environment.SpecialFolderOption.DoNotVerify),
            "zonedb",
            // A native host, such as Godot, has no entry assembly.
            Assembly.GetEntryAssembly()?.GetName().Name ?? Process.GetCurrentProcess().ProcessName);

        static string FileName => Path.Combine(Folder, "guests");

        /// <summary>Throws if the file cannot be read, because a new guest would take the place of the one in it.</summary>
        public string Load()
        {
            try { return File.ReadAllText(FileName).Trim(); }
            catch (IOException error) when (error is FileNotFoundException || error is DirectoryNotFoundException) { return null; }
        }

        /// <summary>Makes the folder, and takes its file "lock". The system releases that if the process dies.</summary>
        public IDisposable Lock()
        {
            Directory.CreateDirectory(Folder);
            if (IsUnix && chmod(Folder, OnlyOwner) != 0) throw new IOException($"cannot keep other users out of {Folder}");
            for (var waited = Stopwatch.StartNew(); ; Thread.Sleep(1))
            {
                try
                {
                    var file = File.Open(Path.Combine(Folder, "lock"), FileMode.OpenOrCreate, FileAccess.Write, FileShare.None);
                    // Mono enforces FileShare only within a process.
                    if (!IsUnix || flock((int)file.SafeFileHandle.DangerousGetHandle(), ExclusiveOrFail) == 0) return file;
                    file.Dispose();
                    throw new IOException($"another process has locked {Folder}");
                }
                catch (IOException) when (waited.ElapsedMilliseconds < LockWithinMs) { }
            }
        }

        /// <summary>Replaces the file in one step, under the lock, so that a crash leaves the old text or the new.</summary>
        public void Save(string text)
        {
            string draft = Path.Combine(Folder, Path.GetRandomFileName());
            try
            {
                using (var file = File.Create(draft))
                {
                    byte[] bytes = Encoding.UTF8.GetBytes(text);
                    file.Write(bytes, 0, bytes.Length);
                    file.Flush(flushToDisk: true);
                }
                if (File.Exists(FileName)) File.Replace(draft, FileName, null);
                else File.Move(draft, FileName);
            }
            finally { File.Delete(draft); }
        }

        [DllImport("libc")]
        static extern int chmod(string path, int mode);

        [DllImport("libc")]
        static extern int flock(int descriptor, int operation);
    }
}
#endif
