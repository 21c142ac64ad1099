//! Driftmere's rules, written a second time, so that the logs can be held against them.
//!
//! For a transaction's cause and the rows that stood before it, [`Driftmere::foresee`] says exactly which
//! values change and which row message is sent. Where rows then travel is the database's business, not the game's.

use zonedb_format::log::{Cause, Fate, RowMessage};
use zonedb_format::request::Outcome;
use zonedb_model::schema::Schema;
use zonedb_model::{Cells, ColumnId, Grid, Key, Point, Rect, Row, RowId, TableId, Value};

/// Driftmere's source with room for far more chat, since loads make large and short-lived rows by talking.
pub fn with_loud_chat(source: &str) -> String {
    let (before, after) = source.split_once("bytesEach: 4096, shortestTtl: 1,").expect("it limits chat");
    format!("{before}bytesEach: 1 << 20, shortestTtl: 0,{after}")
}

/// Driftmere's source with square rooms of this side. Its `move` and `teleport` lead into one if they are given its key.
pub fn with_rooms(source: &str, side_metres: f64) -> String {
    let vault = format!("export const vault = room({{ id: t.key() }}).size({side_metres}, {side_metres});");
    let evicted = "export const evicted = onEvict(player, (ctx) => ctx.delete(player, ctx.key));";
    let edits = [
        ("handler, query,", "handler, onEvict, query, room,"),
        ("export const player", &format!("{vault}\nexport const player")),
        ("precision(0.01)", "precision(0.01).orIn(vault)"),
        ("t.position(), from:", "t.position().orIn(vault), from:"),
        (
            "{ to: t.point() }, (ctx, { to })",
            "{ to: t.point(), vault: t.key().optional() }, (ctx, { to, vault })",
        ),
        ("{ at: to }", "{ at: vault === null ? to : { in: vault, x: to.x, y: to.y } }"),
    ];
    edits.iter().fold(source.to_owned(), |source, (old, new)| {
        assert!(source.contains(old), "Driftmere no longer has `{old}`");
        source.replace(old, new)
    }) + evicted
}

/// An npc on patrol walks east along one lane and back along the next, a lane's width at each step.
const LANE_WIDTH_MM: i32 = 500;
const LANE_LENGTH_MM: i32 = 20_000;

/// Driftmere's source with a tick that takes every npc one step along its patrol.
pub fn with_patrols(source: &str, interval_ms: u32) -> String {
    format!(
        "import {{ everyRow }} from 'zonedb';
        {source}
        export const patrol = everyRow(npc, {interval_ms}, (ctx, {{ id, at }}) => {{
          const [step, length] = [{LANE_WIDTH_MM}, {LANE_LENGTH_MM}];
          let [x, y] = [Math.round(at.x * 1000), Math.round(at.y * 1000)];
          const way = y % (2 * step) < step ? step : -step;
          if (Math.floor((x + way) / length) === Math.floor(x / length)) x += way;
          else y += way;
          const to = {{ x: x / 1000, y: y / 1000 }};
          if (to.x < ctx.world.max.x && to.y < ctx.world.max.y) ctx.update(npc, id, {{ at: to }});
        }});"
    )
}

fn next_on_patrol(Point { x, y }: Point) -> Point {
    let way = if y % (2 * LANE_WIDTH_MM) < LANE_WIDTH_MM { LANE_WIDTH_MM } else { -LANE_WIDTH_MM };
    match (x + way).div_euclid(LANE_LENGTH_MM) == x / LANE_LENGTH_MM {
        true => Point { x: x + way, y },
        false => Point { x, y: y + way },
    }
}

/// The reasons that the game itself gives. It may also be stopped by the runtime's limits.
pub const REJECTIONS: [&str; 8] = [
    "join the game first",
    "out of range",
    "only players and npcs can be attacked",
    "that is you",
    "it is gone",
    "you are not carrying that",
    "there is no such player",
    "not enough gold",
];

const AT: ColumnId = ColumnId::PLACE;
const HP: ColumnId = ColumnId(1);
const GOLD: ColumnId = ColumnId(2);
const CHAT_FROM: ColumnId = ColumnId(1);
const CHAT_PAYLOAD: ColumnId = ColumnId(2);

#[derive(Debug)]
pub enum Effect {
    Set(RowId, ColumnId, Value),
    /// A row of this table, with at least these cells. Its key is minted unless one is given.
    Create(TableId, Option<Key>, Cells),
    Delete(RowId),
    Send {
        to: RowId,
        handler: &'static str,
        args: Cells,
    },
}

pub struct Driftmere<'a> {
    schema: &'a Schema,
    grid: Grid,
    player: TableId,
    npc: TableId,
    item: TableId,
    chat: TableId,
    /// Only a game [with rooms](with_rooms) has it.
    vault: Option<TableId>,
}

/// The rows of one shard, just before a transaction.
type Before<'a> = &'a dyn Fn(RowId) -> Option<Cells>;

impl<'a> Driftmere<'a> {
    pub fn new(schema: &'a Schema, grid: Grid) -> Self {
        let table = |name| schema.table_named(name).expect("the game is Driftmere").id;
        Self {
            schema,
            grid,
            player: table("player"),
            npc: table("npc"),
            item: table("item"),
            chat: table("chat"),
            vault: schema.table_named("vault").map(|vault| vault.id).filter(|vault| schema.is_room(*vault)),
        }
    }

    /// A column's value, or its default.
    pub fn read(&self, id: RowId, cells: &Cells, column: ColumnId) -> Value {
        let field = self.schema.table(id.table()).and_then(|table| table.column(column));
        field.map_or(Value::Null, |field| field.read(cells))
    }

    /// The gold and the number of items in a row.
    pub fn worth(&self, id: RowId, cells: &Cells) -> (i64, i64) {
        let gold = (id.table() == self.player).then(|| self.read(id, cells, GOLD).as_int()).flatten();
        (gold.unwrap_or(0), i64::from(id.table() == self.item))
    }

    pub fn gold_in(&self, row_message: &RowMessage) -> i64 {
        let amount = row_message.args.get(ColumnId(0)).filter(|_| row_message.handler == "receive");
        amount.and_then(|amount| amount.as_int()).unwrap_or(0)
    }

    /// Whether this may bring gold and items into the world.
    pub fn creates(cause: &Cause) -> bool {
        matches!(cause, Cause::Load) || matches!(cause, Cause::Call { name, .. } if name == "join")
    }

    /// The delay of the timer that a committed `say` sets on its line of chat.
    pub fn fade_delay_micros(&self, cause: &Cause) -> Option<u64> {
        let Cause::Call { name, args, outcome: Outcome::Committed(_), .. } = cause else { return None };
        let params = &self.schema.call_named(Some(name).filter(|name| *name == "say")?)?.params;
        Some((params.get(1)?.read(args).as_number()? * 1e6).round() as u64)
    }

    /// `None` if the rules say no.
    pub fn foresee(&self, cause: &Cause, before: Before) -> Option<Vec<Effect>> {
        match cause {
            Cause::Call { id, name, args, .. } => self.call(id.caller, name, args, before),
            Cause::Message { fate: Fate::Forwarded, .. } => Some(Vec::new()),
            Cause::Message { row_message, .. } => self.row_message(row_message, before),
            Cause::Timer { row, handler } => (handler == "fade").then(|| vec![Effect::Delete(*row)]),
            Cause::Tick(run) if run.name == "patrol" => {
                let to = next_on_patrol(before(run.row)?.get(AT)?.as_point()?);
                self.grid.world().contains(to).then(|| vec![Effect::Set(run.row, AT, Value::Point(to))])
            }
            _ => Some(Vec::new()),
        }
    }

    /// One coordinate of a player's position, rounded to the declared precision, below the world's `end`.
    fn as_stored(&self, exact: i32, end: i32) -> i32 {
        let step = self.schema.precision_mm(self.player).unwrap_or(1);
        let around = [1, 0].into_iter().map(|above| (exact / step + above) * step);
        around.filter(|it| *it < end).min_by_key(|it| (it - exact).abs()).unwrap_or(exact)
    }

    fn call(&self, caller: Key, name: &str, args: &Cells, before: Before) -> Option<Vec<Effect>> {
        let params = &self.schema.call_named(name)?.params;
        let arg = |index: usize| params.get(index).map_or(Value::Null, |param| param.read(args));
        let row = |table, index| Some(RowId::new(table, Key(u64::try_from(arg(index).as_int()?).ok()?)));
        let inside = |bounds: Rect| {
            let Point { x, y } = arg(0).as_point().filter(|point| bounds.contains(*point))?;
            Some(Point { x: self.as_stored(x, bounds.max.x), y: self.as_stored(y, bounds.max.y) })
        };
        let destination = || match self.vault.and_then(|vault| row(vault, 1)) {
            Some(room) => Some(Value::InRoom(room, inside(self.schema.room_bounds(room.table())?)?)),
            None => inside(self.grid.world()).map(Value::Point),
        };
        let me = RowId::new(self.player, caller);
        let Some(mine) = before(me) else {
            let cells = Cells::new([(AT, destination().filter(|_| name == "join")?)]);
            return Some(vec![Effect::Create(self.player, Some(caller), cells)]);
        };
        let here = mine.get(AT)?;
        Some(match name {
            "join" => Vec::new(),
            "move" | "teleport" => vec![Effect::Set(me, AT, destination()?)],
            "say" => {
                let line = [(AT, here), (CHAT_FROM, Value::Int(caller.0 as i64)), (CHAT_PAYLOAD, arg(0))];
                vec![Effect::Create(self.chat, None, Cells::new(line))]
            }
            "attack" => {
                let kinds = [("player", self.player), ("npc", self.npc)];
                let (_, table) = kinds.into_iter().find(|(kind, _)| arg(0) == Value::Text((*kind).into()))?;
                let target = row(table, 1).filter(|target| *target != me)?;
                vec![self.at_once_or_by_row_message(caller, target, "hit", [arg(0), here, arg(2)], before)?]
            }
            "pick_up" => {
                vec![self.at_once_or_by_row_message(
                    caller,
                    row(self.item, 0)?,
                    "take",
                    [here, arg(1)],
                    before,
                )?]
            }
            "drop" => {
                let item = row(self.item, 0)?;
                (before(item)?.get(AT)? == Value::Row(me)).then(|| vec![Effect::Set(item, AT, here)])?
            }
            "give" => {
                let to = row(self.player, 0).filter(|to| *to != me)?;
                let left = self
                    .read(me, &mine, GOLD)
                    .as_int()?
                    .checked_sub(arg(1).as_int()?)
                    .filter(|left| *left >= 0)?;
                let row_transfer = self.at_once_or_by_row_message(caller, to, "receive", [arg(1)], before)?;
                vec![Effect::Set(me, GOLD, Value::Int(left)), row_transfer]
            }
            _ => return None,
        })
    }

    fn at_once_or_by_row_message(
        &self,
        caller: Key,
        to: RowId,
        handler: &'static str,
        args: impl IntoIterator<Item = Value>,
        before: Before,
    ) -> Option<Effect> {
        let args = Cells::numbered(args);
        match before(to) {
            Some(cells) => self.handle(caller, handler, &args, Row { id: to, cells }),
            None => Some(Effect::Send { to, handler, args }),
        }
    }

    fn row_message(&self, row_message: &RowMessage, before: Before) -> Option<Vec<Effect>> {
        let id = row_message.addressee();
        let row = Row { id, cells: before(id)? };
        if row_message.is_returning() && row_message.handler != "receive" {
            return Some(Vec::new());
        }
        Some(vec![self.handle(row_message.origin?.caller, &row_message.handler, &row_message.args, row)?])
    }

    fn handle(&self, caller: Key, handler: &str, args: &Cells, row: Row) -> Option<Effect> {
        let arg = |index| args.get(ColumnId(index));
        let int = |column| self.read(row.id, &row.cells, column).as_int();
        let reached = |from: u8| {
            let reached =
                reaches(arg(from)?.as_point()?, arg(from + 1)?.as_number()?, row.cells.get(AT)?.as_point()?);
            reached.then_some(())
        };
        let (column, value) = match handler {
            "hit" => (HP, Value::Int(reached(1).and(int(HP)).map(|hp| if hp > 1 { hp - 1 } else { 100 })?)),
            "take" => (AT, reached(0).map(|()| Value::Row(RowId::new(self.player, caller)))?),
            "receive" => {
                let gold = int(GOLD)? + arg(0)?.as_int()?;
                (GOLD, Value::Int(u32::try_from(gold).ok()?.into()))
            }
            _ => return None,
        };
        Some(Effect::Set(row.id, column, value))
    }
}

fn reaches(from: Point, range: f64, to: Point) -> bool {
    (from.distance_squared(to) as f64).sqrt() / 1000.0 <= range + 0.0005
}
