using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;

namespace ZoneDb.Tests
{
    /// <summary>Three nodes, a gateway and three edges as real processes, with a world of 2 by 2 zones of 64 m.</summary>
    sealed class Cluster : IDisposable
    {
        /// <summary>Generous, for a busy machine with two cores. Nothing is judged by its speed.</summary>
        public static readonly TimeSpan Patience = TimeSpan.FromSeconds(120);
        public const string JwtSecret = "a secret of the C# tests, which is long enough";

        public readonly List<string> Edges = new List<string>();
        /// <summary>The edge that has TLS, with a certificate that it has signed itself. It is not one of the others.</summary>
        public string EncryptedEdge;
        public string CertificateFile => Path.Combine(folder, "certificate.pem");

        readonly string binary, folder = Path.Combine(Path.GetTempPath(), "zonedb-csharp-" + Guid.NewGuid());
        /// <summary>Nodes by their id, and edges by their address.</summary>
        readonly Dictionary<string, Process> servers = new Dictionary<string, Process>();
        readonly HashSet<int> ports = new HashSet<int>();
        readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        string[] nodes;

        public Cluster(string binary) { this.binary = binary; }

        public void Start(string game)
        {
            Directory.CreateDirectory(folder);
            nodes = new[] { FreeAddress(), FreeAddress(), FreeAddress() };
            for (int id = 1; id <= 3; id++)
                Serve($"{id}", $"node --id {id} --machine m{id} --data node-{id} --listen {nodes[id - 1]} --http {FreeAddress()}");
            Run("found --zones 2x2 --zone-size 64");
            Run($"publish \"{game}\"");
            string gateway = FreeAddress();
            Serve("gateway", $"gateway --threads 1 --listen {FreeAddress()} --edge-listen {gateway} --jwt-secret \"{JwtSecret}\"");
            foreach (string address in new[] { FreeAddress(), FreeAddress() })
            {
                Edges.Add($"ws://{address}");
                Serve(Edges.Last(), $"edge --threads 1 --listen {address} --gateways {gateway}");
            }
            Run("req -batch -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem", "openssl");
            string encrypted = FreeAddress();
            EncryptedEdge = $"wss://{encrypted}";
            Serve(EncryptedEdge, $"edge --threads 1 --listen {encrypted} --gateways {gateway} --tls-cert certificate.pem --tls-key key.pem");
        }

        public void Publish(string source)
        {
            File.WriteAllText(Path.Combine(folder, "index.ts"), source);
            Run("publish index.ts");
        }

        public void Kill(string server) => servers[server].Kill();

        /// <summary>The id of the node that writes a shard, or null during an election.</summary>
        public string WriterOf(int shard) => Json.Parse(Run("status --json"))["zones"][shard]["writer"].Raw?.ToString();

        /// <summary>Runs a verb of zonedb, or another program, and returns what it printed.</summary>
        public string Run(string arguments, string program = null)
        {
            using (var process = Spawn(program ?? binary, arguments))
            {
                string output = process.StandardOutput.ReadToEnd();
                process.WaitForExit();
                Check.That(process.ExitCode == 0, $"`{program ?? binary} {arguments}` succeeds");
                return output;
            }
        }

        public void Dispose()
        {
            foreach (var server in servers.Values.Where(each => !each.HasExited)) server.Kill();
            foreach (var server in servers.Values) server.WaitForExit();
            Directory.Delete(folder, true);
        }

        /// <summary>With --testing a server ends when its standard input closes, so none outlives this process.</summary>
        void Serve(string name, string arguments)
        {
            servers[name] = Spawn(binary, $"{arguments} --testing --log-level error");
            servers[name].BeginOutputReadLine();
        }

        Process Spawn(string program, string arguments)
        {
            var start = new ProcessStartInfo(program, arguments)
            {
                WorkingDirectory = folder,
                UseShellExecute = false,
                RedirectStandardInput = true,
                RedirectStandardOutput = true,
            };
            start.EnvironmentVariables["ZONEDB_JOIN"] = string.Join(",", nodes);
            return Process.Start(start);
        }

        /// <summary>The port is below those that the system hands out, so that no outgoing connection takes it meanwhile.</summary>
        string FreeAddress()
        {
            while (true)
            {
                int port = random.Next(8000, 9000);
                if (!ports.Add(port)) continue;
                var probe = new TcpListener(IPAddress.Loopback, port);
                try { probe.Start(); }
                catch (SocketException) { continue; }
                probe.Stop();
                return $"127.0.0.1:{port}";
            }
        }
    }
}
