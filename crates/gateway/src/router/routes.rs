//! The routes of rows, which a caller can find again without hashing.

use super::Route;
use indexmap::IndexMap;
use zonedb_model::{RowId, Seeded};

pub(super) type Routes = IndexMap<RowId, Route, Seeded>;

/// Where a route was last found. It is checked at each use, so a stale one costs only a lookup.
#[derive(Clone, Copy, Default)]
pub struct RouteHint(u32);

impl RouteHint {
    /// Finds a row's route, and points at it from then on.
    #[inline]
    pub(super) fn find<'a>(&mut self, routes: &'a mut Routes, row: RowId) -> Option<&'a mut Route> {
        if routes.get_index(self.0 as usize).is_none_or(|(found, _)| *found != row) {
            self.0 = routes.get_index_of(&row)? as u32;
        }
        Some(&mut routes[self.0 as usize])
    }

    /// Announces a `find`.
    #[inline]
    pub(super) fn prefetch(self, routes: &Routes) {
        if let Some((row, route)) = routes.get_index(self.0 as usize) {
            zonedb_model::preload(row);
            zonedb_model::preload(route);
        }
    }
}
