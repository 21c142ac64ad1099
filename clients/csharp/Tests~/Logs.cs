using System;
using System.Collections.Generic;
using System.Linq;

namespace ZoneDb.Tests
{
    /// <summary>Works out from `zonedb log` what a client that watches the whole world must have seen, as testing/checker/frames.md defines it.</summary>
    sealed class Logs
    {
        readonly Json[] transactions;

        public Logs(string lines)
        {
            transactions = lines.Split(new[] { '\n' }, StringSplitOptions.RemoveEmptyEntries).Select(Json.Parse).ToArray();
        }

        public static string Describe(long key, double x, double y, long steps) => FormattableString.Invariant($"{key} at {x},{y} after {steps}");

        /// <summary>The `step` calls that took effect, each as its caller, shard, position and result.</summary>
        public IEnumerable<string> Steps() => transactions
            .Where(each => each["cause"]["name"].Text == "step" && each["cause"]["committed"].Raw != null)
            .Select(each => $"{each["cause"]["id"]["caller"].Long} {each["shard"].Int}:{each["position"].Long} {each["cause"]["committed"].Long}");

        /// <summary>Each version that a walker has had, with the transaction that made it. An arrival or a release makes none.</summary>
        public List<Version> Versions()
        {
            var versions = new List<Version>();
            foreach (var transaction in transactions)
                foreach (var change in transaction["changes"].Items)
                {
                    if (change["table"].Text != "walker" || !new[] { "insert", "update", "depart" }.Contains(change["op"].Text)) continue;
                    Json columns = change["columns"];
                    versions.Add(new Version
                    {
                        Shard = transaction["shard"].Int,
                        Position = transaction["position"].Long,
                        Key = change["key"].Long,
                        Steps = columns["steps"].Long,
                        Text = Describe(change["key"].Long, columns["at"]["x"].Double, columns["at"]["y"].Double, columns["steps"].Long),
                    });
                }
            return versions.OrderBy(version => version.Key).ThenBy(version => version.Steps).ToList();
        }

        public sealed class Version
        {
            public int Shard;
            public long Position, Key, Steps;
            public string Text;

            public bool IsIn(Frontier frontier) => Position <= frontier[Shard].Value;
        }
    }
}
