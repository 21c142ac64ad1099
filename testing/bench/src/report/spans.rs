//! The figures that show whether a world scales: how often work is repeated, moved or sent between servers, and how the
//! worst zone fares. Each is given for the time before the first fault, and for the whole run.

use super::Amount;
use crate::measure::{Outcome, Spell};
use crate::part::{Footprint, Reading};
use crate::plan::Plan;
use crate::trade::Trade;
use serde::Serialize;
use std::fmt::{Formatter, Result};
use std::time::Duration;

/// The figures from the warm-up's end until some time. Servers' metrics are read five seconds apart.
#[derive(Serialize)]
pub(super) struct Span {
    what: &'static str,
    until: f64,
    /// The mean over gateways and time, and the highest mean over the threads of one gateway at one time.
    mirrors_a_thread: Amount,
    highest_mirrors_a_thread: Amount,
    /// Hand-overs and failovers together.
    moves_a_player: Amount,
    /// How many mirrors applied it.
    copies_of_a_transaction: Amount,
    /// The bench records the logs through feeds, and these three leave that traffic out.
    between_servers_mb_per_second: Amount,
    nodes_send_kb_per_player_second: Amount,
    nodes_send_to_gateways_kb_per_player_second: Amount,
    worst_zone_view: Option<WorstZone>,
    worst_zone_ack: Option<WorstZone>,
}

/// The ten seconds of one zone that had the highest p99.
#[derive(Serialize)]
struct WorstZone {
    zone: u16,
    from: u64,
    p99: Amount,
    samples: u64,
}

impl From<Spell> for WorstZone {
    fn from(Spell { zone, from, p99_ms, samples }: Spell) -> Self {
        Self { zone: zone.0, from: from.as_secs(), p99: Amount(Some(p99_ms)), samples }
    }
}

impl Span {
    pub(super) fn all(plan: &Plan, outcome: &Outcome) -> Vec<Self> {
        let workload = &plan.workload;
        let worst = |zones: &crate::measure::ByZone, until| {
            zones.worst(Duration::try_from_secs_f64(until).unwrap_or(Duration::MAX)).map(Into::into)
        };
        let span = |(what, until): (_, f64)| Self {
            what,
            until: until.min(workload.duration),
            worst_zone_view: worst(&outcome.sums.view_by_zone, until),
            worst_zone_ack: worst(&outcome.sums.ack_by_zone, until),
            ..Self::of_servers(&outcome.footprints, outcome.players, until)
        };
        super::period::ends(plan, outcome).map(span).collect()
    }

    fn of_servers(footprints: &[Footprint], players: u64, until: f64) -> Self {
        let of = |trade| footprints.iter().filter(move |it| it.trade == trade);
        let rate = |trade, total: fn(&Reading) -> Option<f64>| {
            of(trade).filter_map(|it| it.readings_until(until).rate(total)).reduce(|a, b| a + b)
        };
        let a_player = |total: Option<f64>| total.filter(|_| players > 0).map(|it| it / players as f64);

        let mirrors = of(Trade::Gateway).flat_map(|gateway| {
            let readings = gateway.readings_until(until).0.iter();
            readings.filter_map(|reading| Some((reading.mirrors?, gateway.given_cores as f64)))
        });
        let sums = mirrors.clone().reduce(|a, b| (a.0 + b.0, a.1 + b.1));
        let a_thread = |(mirrors, threads): (f64, f64)| mirrors / threads;

        // An edge counts the hand-overs that its gateways ask for, and failovers too.
        let movers = of(if of(Trade::Edge).next().is_some() { Trade::Edge } else { Trade::Gateway });
        let moves =
            movers.filter_map(|it| it.readings_until(until).growth(|it| it.moves)).reduce(|a, b| a + b);
        let made = rate(Trade::Node, |it| it.transactions).filter(|made| *made > 0.0);
        let mirrored = rate(Trade::Gateway, |it| it.mirrored_transactions);

        // Bytes are counted where they arrive, since nodes also send to the bench.
        let received = |trade| rate(trade, |it| it.link_bytes_received);
        let between = [Trade::Node, Trade::Gateway, Trade::Edge].into_iter().filter_map(received);
        let to_gateways = rate(Trade::Gateway, |it| it.bytes_from_nodes);
        let from_gateways = rate(Trade::Gateway, |it| it.bytes_to_nodes);
        let to_nodes = received(Trade::Node).zip(from_gateways).map(|(all, part)| (all - part).max(0.0));
        let kb_a_player = |bytes| Amount(a_player(bytes).map(|it| it / 1000.0));
        Self {
            what: "",
            until,
            mirrors_a_thread: Amount(sums.map(a_thread)),
            highest_mirrors_a_thread: Amount(mirrors.map(a_thread).reduce(f64::max)),
            moves_a_player: Amount(a_player(moves)),
            copies_of_a_transaction: Amount(mirrored.zip(made).map(|(mirrored, made)| mirrored / made)),
            between_servers_mb_per_second: Amount(between.reduce(|a, b| a + b).map(|it| it / 1e6)),
            nodes_send_kb_per_player_second: kb_a_player(to_nodes.zip(to_gateways).map(|(a, b)| a + b)),
            nodes_send_to_gateways_kb_per_player_second: kb_a_player(to_gateways),
            worst_zone_view: None,
            worst_zone_ack: None,
        }
    }

    pub(super) fn write_all(spans: &[Self], f: &mut Formatter) -> Result {
        let mut line = |what: &str, cell: &dyn Fn(&Self) -> String| {
            write!(f, "\n{what:<42}")?;
            spans.iter().try_for_each(|span| write!(f, " {:>30}", cell(span)))
        };
        let zone = |worst: &Option<WorstZone>| match worst {
            Some(WorstZone { zone, from, p99, .. }) => format!("{p99} in zone {zone} from {from} s"),
            None => "too few samples".into(),
        };
        line("from the warm-up's end", &|it| format!("{}, to {:.0} s", it.what, it.until))?;
        line("mirrors a thread (highest gateway's)", &|it| {
            format!("{} ({})", it.mirrors_a_thread, it.highest_mirrors_a_thread)
        })?;
        line("moves a player", &|it| it.moves_a_player.to_string())?;
        line("copies of each transaction", &|it| it.copies_of_a_transaction.to_string())?;
        line("MB/s between servers", &|it| it.between_servers_mb_per_second.to_string())?;
        line("kB/s a player from nodes (to gateways)", &|it| {
            format!(
                "{} ({})",
                it.nodes_send_kb_per_player_second, it.nodes_send_to_gateways_kb_per_player_second
            )
        })?;
        line("worst zone's worst 10 s, view_ms p99", &|it| zone(&it.worst_zone_view))?;
        line("worst zone's worst 10 s, ack_ms p99", &|it| zone(&it.worst_zone_ack))?;
        writeln!(f)
    }
}

#[test]
fn the_servers_counters_are_added_up_once_each_and_only_until_the_spans_end() {
    let server = |trade, threads, gauges: &str, rates: &[(&str, f64)]| {
        let mut footprint = Footprint::new(String::new(), trade);
        footprint.given_cores = threads;
        // Everything is a hundred times as fast after 20 s.
        for (at, time) in [(10.0, 10.0), (20.0, 20.0), (30.0, 1020.0)] {
            let lines = rates.iter().map(|(name, rate)| format!("zonedb_{name}_total {}\n", rate * time));
            footprint.read_metrics(at, 1, &(lines.collect::<String>() + gauges));
        }
        footprint
    };
    let of_node = [("transactions", 100.0), ("link_received_bytes", 4e6), ("link_sent_bytes", 9e9)];
    let of_gateway = [
        ("gateway_mirrored_transactions", 250.0),
        ("gateway_hand_overs", 7.0),
        ("peer_sent_bytes", 0.5e6),
        ("peer_received_bytes", 1e6),
        ("edge_link_received_bytes", 0.25e6),
    ];
    let of_edge = [("edge_hand_overs", 14.0), ("edge_failovers", 6.0), ("edge_link_received_bytes", 1.5e6)];
    let servers = [
        server(Trade::Node, 1, "", &of_node),
        server(Trade::Gateway, 1, "zonedb_gateway_mirrors 70", &of_gateway),
        server(Trade::Gateway, 3, "zonedb_gateway_mirrors 90", &of_gateway),
        server(Trade::Edge, 1, "", &of_edge),
    ];
    let span = Span::of_servers(&servers, 1000, 25.0);
    let figures = [
        (span.mirrors_a_thread, 40.0),
        (span.highest_mirrors_a_thread, 70.0),
        (span.moves_a_player, 0.2),
        (span.copies_of_a_transaction, 5.0),
        (span.between_servers_mb_per_second, 8.0),
        (span.nodes_send_kb_per_player_second, 5.0),
        (span.nodes_send_to_gateways_kb_per_player_second, 2.0),
        (Span::of_servers(&servers[..3], 1000, 25.0).moves_a_player, 0.14),
    ];
    figures.into_iter().for_each(|(figure, expected)| assert_eq!(figure, Amount(Some(expected))));
}
