//! Selections whose centre or filters read columns of other rows, usually the viewer's own. Each has three forms.
//!
//! - The *planned* form knows no column's value. It has no centre and its alternatives fail, so it shows nothing hidden.
//! - An *aimed* form has the values of one moment, and is an ordinary selection. Searches, steady frames and groups use it.
//! - The *lenient* form passes each row that any values could. A walk lists changes by it, since the values may change
//!   within a frame, and each of its bindings then applies its own aimed form.

use super::conditions::Readings;
use super::{Centre, Reference, Resolved, Scope, Selection};
use serde::Serialize;
use siphasher::sip::SipHasher13;
use std::sync::Arc;
use zonedb_model::planted::Bug;
use zonedb_model::schema::MinRevision;
use zonedb_model::{Cells, ColumnSet, Key, RowId, Value, codec};

#[derive(Clone, Serialize)]
pub struct Viewer {
    /// Where it reads its centre's key.
    pub(super) centre: Option<Reference>,
    /// Where it reads each value of its alternatives.
    pub(super) values: Vec<Reference>,
    /// See [`Selection::anchors`].
    pub(super) anchors: Vec<RowId>,
    /// It is set in a planned form that has `values`.
    #[serde(skip)]
    lenient: Option<Selection>,
}

impl Selection {
    /// Makes it read its centre or its values from columns, if there are any.
    pub(super) fn set_viewer(&mut self, centre: Option<Reference>, values: Vec<Reference>) {
        if centre.is_some() || !values.is_empty() {
            let firsts = centre.iter().chain(&values).map(|reference| reference.first);
            let mut anchors = Vec::from_iter(firsts.chain(self.anchors().iter().copied()));
            anchors.sort_unstable();
            anchors.dedup();
            let fields = centre.iter().chain(&values).flat_map(|reference| &reference.columns);
            self.viewer_columns = fields.map(|(_, field, _)| field.id).collect();
            self.viewer = Some(Viewer { centre, values, anchors, lenient: None }.into());
        }
    }

    /// Call it whenever the planned form has changed.
    pub(super) fn derive_lenient(&mut self, secret: &[u8; 16]) {
        let Some(viewer) = self.viewer.as_mut().filter(|viewer| !viewer.values.is_empty()) else { return };
        viewer.lenient = None;
        let mut lenient = self.clone();
        let projection = Arc::make_mut(&mut lenient.projection);
        projection.readings = Readings::Any;
        // No update may be copied unjudged.
        projection.derive(true, secret);
        self.viewer.as_mut().expect("it was there").lenient = Some(lenient);
    }

    /// The form by which a walk lists its changes.
    #[inline]
    pub fn for_walks(&self) -> &Self {
        self.viewer.as_ref().and_then(|viewer| viewer.lenient.as_ref()).unwrap_or(self)
    }

    #[inline]
    pub fn reads_columns(&self) -> bool {
        self.reference.is_some() || self.viewer.is_some()
    }

    /// Whether a column names its centre.
    pub fn has_named_centre(&self) -> bool {
        matches!(self.scope, Scope::Within { centre: Centre::Named(_), .. })
    }

    /// Whether its area goes where some row goes.
    #[inline]
    pub fn has_moving_centre(&self) -> bool {
        matches!(self.scope, Scope::Within { centre: Centre::Row(_) | Centre::Named(_), .. })
    }

    /// All the columns that it reads of other rows.
    pub fn references(&self) -> impl Iterator<Item = &Reference> {
        let of_viewer = self.viewer.iter().flat_map(|viewer| viewer.centre.iter().chain(&viewer.values));
        self.reference.as_deref().into_iter().chain(of_viewer)
    }

    /// Reads those columns, if there are any. `read` gives a row's cells, or `None` if there is no such row. `last` is
    /// what they led to before.
    pub fn resolve<'a, E>(
        &self,
        last: Option<&Resolved>,
        mut read: impl FnMut(RowId, Option<MinRevision>) -> Result<Option<&'a Cells>, E>,
    ) -> Result<Option<Resolved>, E> {
        let (mut found, viewer) = (Resolved::default(), self.viewer.as_deref());
        if let Some(reference) = self.reference.as_deref().or(viewer.and_then(|it| it.centre.as_ref())) {
            found.keys = super::reference::keys_in(reference.read(&mut found.through, &mut read)?);
        }
        let Some(viewer) = viewer else { return Ok(self.reference.is_some().then_some(found)) };
        let values = viewer.values.iter().map(|reference| reference.read(&mut found.through, &mut read));
        let values = values.collect::<Result<Vec<_>, E>>()?;
        let is_current =
            |aimed: &Arc<Self>| aimed.values_read() == values || Bug::FiltersOutlastColumn.is_planted();
        let kept = last.filter(|last| last.keys == found.keys).and_then(|last| last.aimed.clone());
        found.aimed = kept.filter(is_current).or_else(|| self.aimed(&found.keys, values));
        Ok(Some(found))
    }

    /// Its aimed form, if it has a viewer. `keys` are those that its scope's columns name.
    pub fn aimed(&self, keys: &[Key], values: Vec<Value>) -> Option<Arc<Self>> {
        let (viewer, Self { scope, projection, limit, reference, viewer_columns, .. }) =
            (self.viewer.as_ref()?, self.for_walks());
        let (mut scope, mut projection) = (scope.clone(), projection.clone());
        if let Scope::Within { centre, .. } = &mut scope
            && let (Centre::Named(table), Some(key)) = (*centre, keys.first())
        {
            *centre = Centre::Row(RowId::new(table, *key));
        }
        if !viewer.values.is_empty() {
            let projection = Arc::make_mut(&mut projection);
            // Clients cannot compute the lenient form's hash, so it serves as a key.
            projection.hash = SipHasher13::new_with_keys(projection.hash, 0).hash(&codec::encode(&values));
            projection.readings = Readings::Known(values);
            projection.find_copied(limit.is_some());
        }
        let (limit, reference, viewer_columns) = (limit.clone(), reference.clone(), *viewer_columns);
        Some(Self { scope, projection, limit, reference, viewer: None, viewer_columns }.into())
    }

    /// The values that an aimed form has read.
    pub fn values_read(&self) -> &[Value] {
        if let Readings::Known(values) = &self.readings { values } else { &[] }
    }

    /// Whether a change of these columns of an anchor may give it another aimed form.
    #[inline(always)]
    pub fn may_be_aimed_anew_by(&self, changed: ColumnSet) -> bool {
        !(self.viewer_columns & changed).is_empty()
    }
}
