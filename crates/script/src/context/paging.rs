//! The last argument of a search, `{ limit, after }`.

use super::Run;
use crate::convert::Shape;
use crate::js::{Cx, Js, JsResult};
use crate::runtime::BoundTable;
use zonedb_model::logic::Edition;
use zonedb_model::logic::Paging;
use zonedb_model::schema::{Field, Type};
use zonedb_model::{ColumnId, Key, RowId};

const LIMIT: ColumnId = ColumnId(0);
const AFTER: ColumnId = ColumnId(1);

pub(crate) fn shape(cx: &Cx) -> JsResult<Shape> {
    let field =
        |id, name: &str, kind, optional| Field { id, name: name.into(), kind, optional, default: None };
    let count = Type::Int { min: 0, max: u32::MAX.into() };
    let fields = [field(LIMIT, "limit", count, false), field(AFTER, "after", Type::Key, true)];
    Shape::new(cx, "{ limit, after }", None, &fields)
}

impl Run<'_> {
    pub(super) fn paging(&self, table: &BoundTable, given: &Js) -> JsResult<Paging> {
        // The releases whose games are not strict had no pages, and ignored this argument.
        if given.is_undefined() || self.game.edition < Edition::Strict {
            return Ok(Paging::ALL);
        }
        let (_, values) = self.convert.read(&self.game.paging, given)?;
        let number = |field| values.get(field)?.as_int();
        Ok(Paging {
            limit: number(LIMIT).map_or(Paging::ALL.limit, |limit| limit as usize),
            after: number(AFTER).map(|key| RowId::new(table.table.id, Key(key as u64))),
        })
    }
}
