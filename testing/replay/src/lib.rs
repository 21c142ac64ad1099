//! Plays a tape of one gateway thread to this build's gateway, on virtual time and without sockets.
//!
//! The same build always does the same work, so counts of instructions repeat on a busy machine. The gateway need not
//! behave as the recorded one did. Clients say what they said, when they said it, and `nodes` answers whatever is
//! asked from what the tape knows. So one tape can compare two engines. It cannot judge latency.

mod edges;
mod nodes;
mod player;

use anyhow::{Context, Result, bail, ensure};
use edges::Edges;
use nodes::Nodes;
use player::Player;
use std::io::Write;
use std::time::Duration;
use zonedb_format::Message;
use zonedb_gateway::hub::News;
use zonedb_gateway::tape::Record;
use zonedb_gateway::{Config, Metrics};
use zonedb_model::{Moment, codec};

/// How to play a tape.
pub struct Options {
    /// The part that is measured, from the tape's start. All that comes before it is played too.
    pub measured: std::ops::Range<Duration>,
    /// The time between two turns.
    pub beat: Duration,
    /// Takes the place of the gateway's longest tick. A long one shows what the rounds of an overloaded gateway cost.
    pub tick: Option<Duration>,
    /// Whether each measured turn is followed by a sleep for the rest of its beat.
    pub is_paced: bool,
}

/// What the gateway did in the measured part.
pub struct Report {
    pub span: Duration,
    /// The processor time that this took.
    pub took: Duration,
    /// The gateway's counts at both ends.
    pub metrics: [Metrics; 2],
    pub closings: u64,
    /// The requests for which the tape had no answer. More than a few mean that the replay has gone astray.
    pub unanswered: u64,
    /// The sum of the hashes of all frames, each with its client. The order of the clients makes no difference.
    pub digest: u64,
}

/// Plays a tape. Each measured frame is described in a line of `listing`.
pub fn replay(tape: &[u8], options: &Options, mut listing: Option<&mut dyn Write>) -> Result<Report> {
    // The last record is cut short if the gateway was killed while it wrote.
    let mut records = codec::each::<Record>(tape).map_while(Result::ok);
    let Some(Record::Start { id, entry, seeds, seal_key, now: start }) = records.next() else {
        bail!("this is not a tape, or it was recorded by a build with other messages");
    };
    let (mut now, mut nodes, mut inputs) = (start, Nodes::default(), Vec::new());
    let config = Config::new(id, entry.url.clone(), seeds, seal_key);
    let [longest_tick, tick_a_connection] =
        options.tick.map_or([config.longest_tick, config.tick_a_connection], |tick| [tick; 2]);
    let mut player = Player::new(
        Config { edge_address: entry.edge_address, longest_tick, tick_a_connection, ..config },
        start,
    );
    for record in records {
        match record {
            Record::Turn(at) => now = at,
            Record::Asked(request) => nodes.learn_request(&request),
            Record::SignedIn(session, identity) => _ = player.identities.insert(session, identity),
            Record::Node(node, message) => match message.into_owned() {
                Message::Reply(reply) => nodes.learn_reply(now, reply),
                Message::FeedEvent(event) => nodes.learn_feed(now, event),
                message => inputs.push((now, Record::Node(node, std::borrow::Cow::Owned(message)))),
            },
            record => inputs.push((now, record)),
        }
    }
    let measured = start + options.measured.start..now.min(start + options.measured.end);
    ensure!(
        !measured.is_empty(),
        "the tape is only {:.1?} long, as far as this build can read it",
        now - start
    );

    let (mut inputs, mut edges) = (inputs.into_iter().peekable(), Edges::default());
    let (mut now, mut took, mut before): (Moment, _, _) = (start, Duration::ZERO, None);
    while now < measured.end {
        if now >= measured.start && before.is_none() {
            before = Some(player.core.metrics());
            (nodes.closings, nodes.unanswered, edges.digest) = (0, 0, 0);
        }
        while let Some((_, record)) = inputs.next_if(|(at, _)| *at <= now) {
            match record {
                Record::Node(node, message) => player.news.push((node, News::Message(message.into_owned()))),
                Record::Heard(node) => player.news.push((node, News::Heard)),
                Record::Edge(message) => player.from_edges.push(edges.acknowledging(message.into_owned())),
                Record::Secrets(seal_keys, signing_ids) => player.check(now, &seal_keys, &signing_ids),
                _ => bail!("the tape starts twice"),
            }
        }
        nodes.deliver(now, &mut player.news);
        if before.is_some() {
            let began = thread_time();
            player.measured_turn(now);
            let spent = thread_time() - began;
            took += spent;
            if options.is_paced {
                std::thread::sleep(options.beat.saturating_sub(spent));
            }
        } else {
            player.turn(now);
        }
        // The gateway counts as full, so that its tick does not depend on this machine's speed.
        player.core.on_worked(options.beat);
        player.to_nodes.drain(..).for_each(|(to, message)| nodes.on_message(now, to, message));
        for message in player.to_edges.drain(..) {
            let listing = listing.as_deref_mut().filter(|_| before.is_some());
            edges.on_message(now - start, message, listing)?;
        }
        now = now + options.beat;
    }
    let metrics = [before.context("the measured part is shorter than a beat")?, player.core.metrics()];
    let Nodes { closings, unanswered, .. } = nodes;
    Ok(Report {
        span: measured.end - measured.start,
        took,
        metrics,
        closings,
        unanswered,
        digest: edges.digest,
    })
}

/// Unlike the time of day, it stands still while other processes have the processor.
fn thread_time() -> Duration {
    nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}
