//! Finds `ZONEDB_` variables that no flag reads, since a misspelt one would leave its setting at the default.
//!
//! They are no error, because an orchestrator may set variables of its own with that prefix.

use clap::Command;

const PREFIX: &str = "ZONEDB_";
/// The project's bench, tests and scripts read these, and their children inherit them.
const OF_TOOLS: [&str; 7] = ["BENCH_SECRET", "BIN", "BINARY", "DEBUG", "EARLIER", "KEEP", "REHEARSE"];
/// Names that are at least this alike by Jaro's measure are suggested, as clap does for flags.
const LIKENESS_MIN: f64 = 0.7;

/// A warning for each of `names` that has the prefix and that no verb of `command` reads. None has a value in it.
pub fn warnings(command: &Command, names: impl Iterator<Item = String>) -> Vec<String> {
    let known = read_by(command);
    let warning = |name: String| {
        let upper = name.to_ascii_uppercase().replace('-', "_");
        let rest = upper.strip_prefix(PREFIX)?;
        if known.contains(&name) || OF_TOOLS.contains(&rest) || is_of_a_service(rest) {
            return None;
        }
        let alike = known.iter().map(|it| (strsim::jaro(rest, it.trim_start_matches(PREFIX)), it));
        let best = alike.filter(|it| it.0 >= LIKENESS_MIN).max_by(|one, other| one.0.total_cmp(&other.0));
        let advice =
            best.map_or("--help names the variables".into(), |(_, it)| format!("did you mean {it}?"));
        Some(format!("the environment variable {} is ignored: {advice}", name.escape_debug()))
    };
    names.filter_map(warning).collect()
}

fn read_by(command: &Command) -> Vec<String> {
    let own = command.get_arguments().filter_map(|flag| Some(flag.get_env()?.to_str()?.to_owned()));
    own.chain(command.get_subcommands().flat_map(read_by)).collect()
}

/// Kubernetes sets these for each service whose name begins with `zonedb`.
fn is_of_a_service(rest: &str) -> bool {
    rest.ends_with("SERVICE_HOST") || rest.split('_').any(|word| word == "PORT")
}

#[test]
fn only_variables_that_nothing_reads_are_reported() {
    let about = |names: &str| {
        warnings(&<crate::Cli as clap::CommandFactory>::command(), names.split(' ').map(Into::into))
    };
    assert_eq!(
        about("HOME ZONEDB_JOIN ZONEDB_TLS_KEY ZONEDB_BIN ZONEDB_EDGE_SERVICE_HOST ZONEDB_PORT_7420_TCP"),
        [""; 0]
    );
    for (misspelt, meant) in [
        ("ZONEDB_JWT_KEYSET", "mean ZONEDB_JWT_KEY_SET?"),
        ("ZONEDB_TLS_CERTIFICATE", "mean ZONEDB_TLS_CERT?"),
        ("zonedb_secret", "mean ZONEDB_SECRET?"),
        ("ZONEDB_QQQ", "--help"),
    ] {
        let [warning] = &about(misspelt)[..] else { panic!("{misspelt} is not reported") };
        assert!(warning.contains(misspelt) && warning.contains(meant), "{warning}");
    }
}
