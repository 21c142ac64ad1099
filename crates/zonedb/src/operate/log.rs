//! `zonedb log`: prints shards' committed transactions as JSON lines.

use super::{log_backup, log_json};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, Instant};
use zonedb_model::schema::Schema;
use zonedb_model::{Position, ShardId};
use zonedb_operator::{Error, TailFrom, Tailed};
use zonedb_script::Signatures;
use zonedb_server::access::Access;
use zonedb_server::printing::json_line;

/// The game is fetched again after this time, whether or not a later one has written anything.
const SCHEMA_STALE_AFTER: Duration = Duration::from_secs(1);
/// The game that wrote a transaction is waited for, since the nodes that are asked may not have heard of it.
const NAMES_WITHIN: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(20);

const PARTIAL: &str = "Older transactions have been trimmed, so this begins at the oldest that are kept.";

const FORMAT: &str = "\
Each line is a transaction: its `shard`, `position`, `time` in microseconds, logical timestamp (`stamp`), `cause` and
`changes`, the messages that it `sent`, and what it `needs` of other shards.
A picture is a line for each row and each row in transit, and then one with its position.
Each shard's lines are in order and have no gaps, through any failover. There is no order across shards.

A cause has one of these values of `kind`:
  call        It has an `id` (caller, session and number), `name`, `args`, `row`, and either `committed` (the value)
              or `rejected` (the reason).
  message     It has the `message` as in its sender's `sent`, with `args` by number and `named_args` by name,
              and its `fate`: handled, forwarded, returned or dead, with a `reason`. The `id`, `to` and `from` stay the
              same on every hop, and on the way back the message is `returning`. One that has to wait in its zone is
              logged as forwarded to that zone, and again when it goes on.
  timer       It has the `row` and the `handler`. Setting or cancelling a timer is not printed.
  connect, disconnect, evict
              It has the `row` whose hook ran.
  stranded    Rows are deleted because their room does not exist.
  arrival     Rows arrive. An owned row whose owner has gone on departs again in another arrival.
  cascade     Rows are deleted after their `owner`, which owned too much to delete in one transaction.
  release, load, upkeep
              No game code runs.

A change's `columns` depend on its `op`:
  insert, arrive, delete
              The whole row, without its key. It may lack an optional column, or one that a migration has yet to set.
              A column that was added since the row was written has the value that the game reads there.
  update      The columns that changed. `old` has their former values.
  depart      The whole row, as it goes `to` another shard. `old` is the row before, or null if it is new.
  release     Those of the departure with the same `to` and `seq`, which the shard now forgets.
  condemn     None. The row's owner, which owned too much for one transaction, is deleted, and no query or picture
              has the row from here on. A later delete has its columns.
  expect, complete
              None. Between the two, such an owner and then its rows arrive `from` another shard.

With --from, a line also has the version of the `game` that names its tables and columns. A move is one update, or an
insert if the row is new, so no change has the op depart, arrive, release, expect or complete. With --row or --tables,
a line has only the changes that were asked for, and a transaction without any is left out. `numbers` says where each
change is among all of its transaction's, from 0. If transactions are missing from the backup, it prints those before
them and fails. With --cursor, lines may be repeated after a restart.

Except with --row, each game is described once, in the `games` of its first line or an earlier one. With --cursor, that
begins again after each run that reaches the end. If a publish changes the tables that were asked for, or renames those
of their owners or rooms, the next transaction is printed for that, whatever it changes. A game has its `version` and
its `tables`, each with an `id`, a `name`, `columns` and the `revision` that its migrated rows have. A column has:
  id          It lasts through renames and retypes, and is never another column's. The same goes for a table's.
  name        Its name in this game.
  default     Its value in a row from before it was added.
  retyped_at  The revision at which it was last retyped, or 0. A row with a lower `$revision` has an earlier type there.
  fields      For a struct or a list of them: each field's `name` and `default`, and its own `fields` or `variants`.
  variants    For an enum with fields or a list of them: the fields of each variant, by its name.
  place       It is true for the column whose values may name the `table` of an owner or a room.";

#[derive(clap::Args)]
#[command(after_help = FORMAT)]
pub struct Args {
    /// The shards to print: zone (x, y) is shard y * columns + x [default: all]
    shards: Vec<u16>,
    /// Start after this position, instead of at the oldest transaction that is kept.
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// Start from a picture of each shard as it is now.
    #[arg(long, conflicts_with = "after")]
    picture: bool,
    /// Go on printing transactions as they commit.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    backup: log_backup::Args,
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    match args.backup.from.clone() {
        Some(location) => log_backup::run(&location, args.backup, args.follow).await,
        None => super::unless_reader_left(print(args).await),
    }
}

async fn print(args: Args) -> Result<()> {
    let operator = super::reach(&args.access).await?;
    let status = operator.status().await?;
    let mut shards: Vec<_> = args.shards.iter().copied().map(ShardId).collect();
    if shards.is_empty() {
        shards.extend(status.map.shards());
    }
    let trimmed = status.trimmed();
    // By shard: where the output goes on from.
    let start =
        |shard: &ShardId| (*shard, args.after.map_or(trimmed.get(*shard).unwrap_or_default(), Position));
    let (mut afters, mut begun) = (BTreeMap::from_iter(shards.iter().map(start)), BTreeSet::new());
    let open = |afters: &BTreeMap<ShardId, Position>, begun: &BTreeSet<ShardId>| {
        operator.tail(afters.iter().map(|(shard, after)| match args.picture && !begun.contains(shard) {
            true => (*shard, TailFrom::FeedSnapshot),
            false => (*shard, TailFrom::After(*after)),
        }))
    };
    let mut is_partial =
        args.after.is_none() && !args.picture && afters.values().any(|after| *after > Position(0));
    if is_partial {
        eprintln!("{PARTIAL}");
    }
    let mut ends = BTreeMap::new();
    for &shard in &shards {
        let end = status.position(shard).with_context(|| {
            format!(
                "no node that answers has shard {shard}: this world has 0 to {}",
                status.map.placements.len() - 1
            )
        })?;
        ends.extend((args.picture || end > afters[&shard]).then_some((shard, end)));
    }

    let mut tail = open(&afters, &begun);
    let (mut map, mut looked) = (status.map.clone(), Instant::now());
    let mut signatures = Signatures::of(&map.game);
    let (mut has_given_up, no_names) = (false, Schema::default());
    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    while args.follow || !ends.is_empty() {
        if args.follow
            && args.shards.is_empty()
            && let Some(added) = map.shared_shard().filter(|shard| !afters.contains_key(shard))
        {
            afters.insert(added, Position(0));
            begun.insert(added);
            tail = open(&afters, &begun);
        }
        let next = tokio::time::timeout(SCHEMA_STALE_AFTER, tail.next()).await;
        if looked.elapsed() > SCHEMA_STALE_AFTER {
            (map, looked) = (operator.map().await.unwrap_or(map), Instant::now());
            signatures = Signatures::of(&map.game);
        }
        let Ok(next) = next else { continue };
        let tailed = match next {
            // The log has been trimmed further since the nodes said where it begins.
            Err(error @ Error::Trimmed { shard, .. })
                if args.after.is_none() && !args.picture && !begun.contains(&shard) =>
            {
                let trimmed = operator.status().await?.trimmed();
                // Only what was committed before the command began may be left out.
                if trimmed.get(shard) > status.position(shard) {
                    return Err(error.into());
                }
                for (shard, after) in afters.iter_mut().filter(|(shard, _)| !begun.contains(*shard)) {
                    *after = trimmed.get(*shard).min(status.position(*shard)).unwrap_or_default().max(*after);
                }
                if !std::mem::replace(&mut is_partial, true) {
                    eprintln!("{PARTIAL}");
                }
                ends.retain(|shard, end| *end > afters[shard]);
                tail = open(&afters, &begun);
                continue;
            }
            tailed => tailed?,
        };
        while !has_given_up && map.game_version < tail.game_version() {
            has_given_up = looked.elapsed() > NAMES_WITHIN;
            tokio::time::sleep(ASK_EVERY).await;
            map = operator.map().await.unwrap_or(map);
            signatures = Signatures::of(&map.game);
        }
        let schema = if map.game_version < tail.game_version() { &no_names } else { &map.game.schema };
        let (shard, reached, lines) = match tailed {
            Tailed::FeedSnapshot { shard, rows, outline } => {
                (shard, outline.position, log_json::feed_snapshot(schema, shard, &rows, &outline))
            }
            Tailed::Batch { shard, batch } => {
                (shard, batch.last(), log_json::batch(schema, &signatures, shard, &batch)?)
            }
        };
        lines.iter().try_for_each(|line| writeln!(out, "{}", json_line(line)))?;
        out.flush()?;
        afters.insert(shard, reached);
        begun.insert(shard);
        if ends.get(&shard).is_some_and(|end| reached >= *end) {
            ends.remove(&shard);
        }
    }
    Ok(())
}
