//! An owner together with its table, which a game sees as `{ owner: key, table }` where a column has owners of several.

use super::{Converter, Shape};
use crate::js::{Js, JsResult};
use crate::raw::Owned;
use zonedb_model::RowId;

impl Converter {
    pub(super) fn owner_to_js(&self, owner: RowId) -> JsResult<Owned> {
        let object = self.object_of_numbers(&[(self.names.owner, owner.key().0 as f64)])?;
        self.set_table(&object, owner.table()).map(|()| object)
    }

    /// Reads such an owner for the table of this shape. `None` if the value has another form.
    pub fn owner(&self, shape: &Shape, value: &Js) -> JsResult<Option<RowId>> {
        let names = &self.names;
        if !value.is_object()
            || !self.raw.has(value, names.owner)?
            || !self.has_only(value, &[names.owner, names.table])?
        {
            return Ok(None);
        }
        let Some(table) = self.table_among(&shape.owners, &*self.raw.get(value, names.table)?) else {
            return self.fail(&format!(
                "the owner of a `{}` needs its table, which must be one that the column names: write {{ owner: key, table }}",
                shape.title
            ));
        };
        Ok(Some(RowId::new(table, self.key(&*self.raw.get(value, names.owner)?)?)))
    }
}
