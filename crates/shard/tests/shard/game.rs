//! A small game, written against `Host` directly, that uses everything a shard offers.

use std::time::Duration;
use zonedb_model::logic::{Entry, Host, Logic, Paging, RunError};
use zonedb_model::schema::{CallDef, Field, Schema, Table, Type};
use zonedb_model::{Cells, ColumnId, Key, Point, Row, RowId, TableId, Value};

pub const PLAYER: TableId = TableId(0);
pub const ITEM: TableId = TableId(1);
pub const GOLD: ColumnId = ColumnId(1);
/// Counts timers and hooks. It has a default, like a column that a later version of the game added.
pub const MARKS: ColumnId = ColumnId(2);
pub const STARTING_GOLD: i64 = 100;

pub fn player(key: u64) -> RowId {
    RowId::new(PLAYER, Key(key))
}

pub fn int(cells: &Cells, column: ColumnId) -> i64 {
    cells.get(column).and_then(|value| value.as_int()).unwrap_or(0)
}

pub fn schema() -> Schema {
    let field = |id, kind, default| Field { id, name: format!("column{id}"), kind, optional: false, default };
    let place = |owner| field(ColumnId::PLACE, Type::Place { position: true, owner }, None);
    let number = |id, default| field(id, Type::Int { min: 0, max: i64::MAX }, default);
    let table = |id, name: &str, columns, indexes| Table {
        id,
        name: name.into(),
        key_name: "id".into(),
        columns,
        indexes,
    };
    let player_columns = vec![place(None), number(GOLD, None), number(MARKS, Some(Value::Int(0)))];
    let calls =
        "join move quit give make pass wait stumble wander near rich mark hush grumble hoard arm raze respawn \
         pay dive say"
            .split(' ');
    Schema {
        tables: vec![
            table(PLAYER, "player", player_columns, vec![GOLD]),
            table(ITEM, "item", vec![place(Some(PLAYER))], vec![]),
        ],
        calls: calls
            .map(|name| CallDef { name: name.into(), params: vec![], table: PLAYER, key: None })
            .collect(),
        queries: vec![],
        presence: Some(PLAYER),
        extensions: Vec::new(),
    }
}

pub struct Game;

impl Logic for Game {
    fn run(&mut self, entry: Entry, args: &Cells, host: &mut dyn Host) -> Result<Value, RunError> {
        let (me, first, second) =
            (host.row(), args.get(ColumnId(0)).unwrap_or_default(), int(args, ColumnId(1)));
        let number = first.as_int().unwrap_or(0);
        let place = Cells::numbered([first.clone()]);
        match entry {
            Entry::Call("join") => {
                _ =
                    host.insert(PLAYER, Some(me.key()), Cells::numbered([first, Value::Int(STARTING_GOLD)]))?
            }
            Entry::Call("move") => host.update(me, &place)?,
            Entry::Call("quit") => {
                let gold = int(&host.get(me).ok_or("not here")?, GOLD);
                let items = host.owned_by(ITEM, me, Paging::ALL).len() as i64;
                host.delete(me)?;
                return Ok(Value::List(vec![Value::Int(gold), Value::Int(items)]));
            }
            Entry::Call("respawn") => {
                let (old, item) =
                    (host.get(me).ok_or("not here")?, host.owned_by(ITEM, me, Paging::ALL)[0].id);
                host.delete(me)?;
                assert!(host.owned_by(ITEM, me, Paging::ALL).is_empty() && host.get(item).is_none());
                host.insert(PLAYER, Some(me.key()), old)?;
                host.insert(ITEM, None, Cells::numbered([Value::Row(me)]))?;
                host.update(me, &place)?;
            }
            Entry::Call("give") => {
                add(host, GOLD, -second)?;
                host.send(player(number as u64), "receive", Cells::numbered([Value::Int(second)]))?;
            }
            Entry::Handler("receive") | Entry::Returned("receive", _) => add(host, GOLD, number)?,
            Entry::Call("pay") => {
                add(host, GOLD, -second)?;
                host.ask(player(number as u64), "collect", Cells::numbered([Value::Int(second)]))?;
            }
            Entry::Request("collect") => {
                add(host, GOLD, number)?;
                return Ok(host.get(me).and_then(|cells| cells.get(GOLD)).unwrap_or_default());
            }
            Entry::Replied("collect", purse) => return Ok(purse.clone()),
            Entry::Failed("collect", _) => add(host, GOLD, number)?,
            Entry::Request("dive") if number == 0 => return Ok(Value::Int(0)),
            Entry::Call("dive") | Entry::Request("dive") => {
                host.ask(player(number as u64), "dive", Cells::numbered([Value::Int(number - 1)]))?
            }
            Entry::Replied("dive", depth) => return Ok(Value::Int(depth.as_int().unwrap_or(0) + 1)),
            Entry::Failed("dive", _) => {}
            Entry::Call("say") => {
                host.send_in_order(player(number as u64), "digit", Cells::numbered([Value::Int(second)]))?
            }
            Entry::Handler("digit") => {
                let heard = int(&host.get(me).ok_or("not here")?, MARKS);
                add(host, MARKS, heard * 9 + number)?
            }
            Entry::Call("make") => return Ok(Value::Int(host.insert(ITEM, None, place)?.0 as i64)),
            Entry::Call("hoard") => {
                let payload = Value::Bytes(vec![0; int(args, ColumnId(2)) as usize]);
                for _ in 0..second {
                    host.insert(ITEM, None, Cells::numbered([first.clone(), payload.clone()]))?;
                }
            }
            Entry::Call("arm") => {
                for item in host.owned_by(ITEM, me, Paging::ALL) {
                    let args = Cells::numbered([Value::Bytes(vec![0; number as usize])]);
                    host.set_timer(item.id, "ring", Duration::from_secs(3600), args)?;
                }
            }
            Entry::Call("raze") => {
                let centre = first.as_point().unwrap_or_default().into();
                for row in [PLAYER, ITEM].map(|table| host.within(table, centre, 1, Paging::ALL)).concat() {
                    host.delete(row.id)?;
                }
            }
            Entry::Call("pass") => {
                let item = host.owned_by(ITEM, me, Paging::ALL).first().ok_or("no item")?.id;
                host.update(item, &place)?;
            }
            Entry::Call("wait") => {
                host.set_timer(me, "ring", Duration::from_millis(number as u64), Cells::default())?
            }
            Entry::Call("grumble") => host.log_details("details"),
            Entry::Call("hush") => host.cancel_timer(player(number as u64), "ring")?,
            Entry::Handler("ring") | Entry::Connect => add(host, MARKS, 1)?,
            Entry::Disconnect => add(host, MARKS, 100)?,
            Entry::Call("mark") => add(host, MARKS, number)?,
            Entry::Call("stumble") => return Ok(stumble(host, &place)?),
            Entry::Call("wander") => {
                let start = host.get(me).ok_or("not here")?;
                host.update(me, &place)?;
                let item = host.insert(ITEM, None, place)?;
                host.delete(RowId::new(ITEM, item))?;
                host.update(me, &start)?;
            }
            Entry::Call("near") => {
                return Ok(keys(host.within(
                    PLAYER,
                    first.as_point().unwrap_or(Point::default()).into(),
                    second as i32,
                    Paging::ALL,
                )));
            }
            Entry::Call("rich") => {
                return Ok(keys(host.between(PLAYER, GOLD, &first, &Value::Int(second), Paging::ALL)?));
            }
            other => return Err(format!("no such entry: {other:?}").into()),
        }
        Ok(Value::Null)
    }
}

/// Does a little of everything, and fails.
fn stumble(host: &mut dyn Host, place: &Cells) -> Result<Value, String> {
    let me = host.row();
    host.update(me, place)?;
    host.insert(ITEM, None, place.clone())?;
    host.send(me, "receive", Cells::numbered([Value::Int(1000)]))?;
    host.set_timer(me, "ring", Duration::ZERO, Cells::default())?;
    Err("stumbled".into())
}

fn add(host: &mut dyn Host, column: ColumnId, amount: i64) -> Result<(), String> {
    let sum = int(&host.get(host.row()).ok_or("not here")?, column) + amount;
    if sum < 0 {
        return Err("not enough".into());
    }
    host.update(host.row(), &Cells::new([(column, Value::Int(sum))]))
}

fn keys(rows: Vec<Row>) -> Value {
    Value::List(rows.iter().map(|row| Value::Int(row.id.key().0 as i64)).collect())
}
