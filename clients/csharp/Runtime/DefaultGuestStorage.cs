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

namespace ZoneDb
{
    /// <summary>Keeps guests in the file zonedb/PROGRAM/guests of the user's local application data.</summary>
    internal sealed class DefaultGuestStorage : IGuestStorage
    {
        /// <summary>The mode 0700.</summary>
        const int OnlyOwner = 0x1c0;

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

        /// <summary>Replaces the file in one step, so that a crash leaves the old text or the new.</summary>
        public void Save(string text)
        {
            Directory.CreateDirectory(Folder);
            if (Environment.OSVersion.Platform == PlatformID.Unix && chmod(Folder, OnlyOwner) != 0)
                throw new IOException($"cannot keep other users out of {Folder}");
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
    }
}
#endif
