//! One subscription's part of a draft: a walk for each of its selections, and the section that they write.

use super::band::Band;
use super::binding::Binding;
use super::kept::FrontierHash;
use super::reader::{Reader, Time};
use super::request::Stop;
use super::scan::{Cuts, Scan};
use super::section::{Output, Section};
use super::walk::{Context, Walk};
use super::{Query, Request, Stream, Workbench};
use crate::plan::Selection;
use crate::work::Step;
use bytes::Bytes;
use zonedb_model::Position;
use zonedb_protocol::SubscriptionId;

pub struct Part {
    pub id: SubscriptionId,
    pub is_snapshot: bool,
    /// One for each selection that has been begun.
    pub walks: Vec<Walk>,
    /// The ops of a stage that is over.
    pub ops: Bytes,
    /// How many changes and events those have.
    pub changes: usize,
    /// Whether the new frontier may have rows that are apart from their owner, in shards that its walks have not read.
    pub may_have_strays: bool,
    stage: Stage,
}

enum Stage {
    New,
    /// `next` is the selection that is being walked. The first ops may be from a crowd's log, up to the position `logged`.
    Walking {
        next: usize,
        out: Output,
        logged: Option<Position>,
    },
    Walked,
    /// What remains of each selection's scans, with the index of that selection. The next is last.
    Closing {
        scans: Vec<(usize, Scan)>,
        out: Option<Output>,
    },
    Closed,
}

impl Part {
    #[inline]
    pub fn new(query: &Query, is_snapshot: bool) -> Self {
        Self { is_snapshot, stage: Stage::New, ..Self::written(query, 0, Bytes::new()) }
    }

    /// The part of a live query whose section has needed no walks.
    #[inline]
    pub fn written(query: &Query, changes: usize, ops: Bytes) -> Self {
        let (id, walks, stage) = (query.subscription.id, Vec::new(), Stage::Closed);
        Self { id, is_snapshot: false, walks, ops, changes, may_have_strays: false, stage }
    }

    #[inline]
    pub fn is_written(&self) -> bool {
        matches!(self.stage, Stage::Closed)
    }

    /// Its live or starting query, unless that has ended. A listener's subscription has both.
    #[inline]
    pub fn query_in<'s>(&self, Stream { live, starting, .. }: &'s Stream) -> Option<&'s Query> {
        if self.is_snapshot {
            return starting.queries.iter().find(|query| query.subscription.id == self.id);
        }
        live.binary_search_by_key(&self.id, |query| query.subscription.id).ok().map(|index| &live[index])
    }

    fn is_new(&self) -> bool {
        matches!(self.stage, Stage::New)
    }

    pub fn is_walked(&self) -> bool {
        !matches!(self.stage, Stage::New | Stage::Walking { .. })
    }

    pub fn bytes(&self) -> usize {
        match &self.stage {
            Stage::Walking { out, .. } | Stage::Closing { out: Some(out), .. } => out.bytes.len(),
            _ => self.ops.len(),
        }
    }

    /// Its selections, as far as they have been begun, each with its latest binding.
    pub fn bindings<'s>(
        &'s self,
        stream: &'s Stream,
    ) -> impl Iterator<Item = (&'s Selection, &'s Binding)> + Clone {
        let selections = stream.query(self).plan.selections.iter().zip(&self.walks);
        selections.map(|(selection, Walk { binding, .. })| (binding.aimed(selection), binding))
    }

    /// Takes a live query's selections to the frame's end, or binds a snapshot's there.
    pub fn walk(
        &mut self,
        query: &Query,
        reader: &mut Reader,
        room: usize,
        workbench: &mut Workbench,
    ) -> Result<(), Stop> {
        let (plan, is_shareable) =
            (&query.plan, query.plan.is_fixed && !self.is_snapshot && !reader.is_probing());
        if self.is_new() {
            self.walks = workbench.spare_walks.pop().unwrap_or_default();
            if is_shareable && let Some((ops, changes)) = workbench.crowds.same_section(plan, reader) {
                self.walks.extend(query.bindings.iter().map(|binding| Walk::new(binding.clone(), Time::END)));
                (self.ops, self.changes, self.stage) = (ops, changes, Stage::Walked);
                return if self.ops.len() > room { Err(Stop::TooLarge) } else { Ok(()) };
            }
            let mut out = workbench.take_output();
            let logged = is_shareable.then(|| workbench.crowds.copy_log(plan, reader, &mut out)).flatten();
            self.stage = Stage::Walking { next: 0, out, logged };
        }
        let Stage::Walking { next, out, logged } = &mut self.stage else { return Ok(()) };
        while let Some(selection) = plan.selections.get(*next).map(Selection::for_walks) {
            if self.walks.len() == *next {
                let cursor = logged
                    .zip(reader.end.iter().next())
                    .map_or(Time::START, |(at, (it, _))| Time::at(it, at));
                let cursor = if self.is_snapshot { Time::END } else { cursor };
                self.walks.extend(std::iter::once_with(|| Walk::new(query.bindings[*next].clone(), cursor)));
                if !self.is_snapshot {
                    // A draft that only probes may read mirrors that lack the band's rows.
                    let band = query
                        .bands
                        .get(*next)
                        .filter(|_| !reader.is_probing())
                        .and_then(|it| it.take().take(FrontierHash::of(reader.start.iter())));
                    self.walks[*next].start(selection, band, reader);
                }
            }
            let (walk, cx) = (
                &mut self.walks[*next],
                &mut Context { subscription: self.id, selection, reader, out, room },
            );
            if self.is_snapshot {
                walk.rebind(Time::END, cx)?
            } else {
                walk.run(cx)?
            }
            *next += 1;
        }
        if out.bytes.len() > room {
            return Err(Stop::TooLarge);
        }
        if plan.selections.len() > 1 {
            out.sort();
        }
        if let Some(logged) = *logged {
            workbench.crowds.extend_log(plan, reader, logged, out);
        }
        (self.changes, self.ops) = (out.changes, workbench.finish(std::mem::take(out)));
        if is_shareable {
            workbench.crowds.note_section(plan, reader, &self.ops, self.changes);
        }
        self.stage = Stage::Walked;
        Ok(())
    }

    /// Whether its section is complete. The first call plans the scans that it needs, which are usually none.
    #[inline]
    pub fn is_closed(&mut self, query: &Query, cuts: Cuts) -> bool {
        if let Stage::Walked = self.stage {
            let (mut scans, cuts) =
                (Vec::new(), Cuts { is_reshaped: cuts.is_reshaped || self.is_snapshot, ..cuts });
            for (index, (selection, walk)) in query.plan.selections.iter().zip(&self.walks).enumerate().rev()
            {
                if !cuts.is_reshaped && !walk.has_stepped && walk.exceptions.len() == 0 {
                    continue;
                }
                let selection = walk.binding.aimed(selection);
                let between =
                    Scan::between(selection, [&walk.base, &walk.binding], || walk.keys().collect(), cuts);
                if walk.exceptions.len() > 0 {
                    scans.push((index, Scan::Exceptions));
                }
                between.into_iter().rev().for_each(|scan| scans.push((index, scan)));
            }
            self.stage = if scans.is_empty() { Stage::Closed } else { Stage::Closing { scans, out: None } };
        }
        matches!(self.stage, Stage::Closed)
    }

    /// Runs its scans until they or the turn's budget end. It always makes some progress.
    pub fn close(
        &mut self,
        query: &Query,
        cuts: Cuts,
        room: usize,
        request: &Request,
        workbench: &mut Workbench,
    ) -> Result<(), Stop> {
        let Stage::Closing { scans, out } = &mut self.stage else { return Ok(()) };
        let out = out.get_or_insert_with(|| {
            let mut out = workbench.take_output();
            out.bytes.extend_from_slice(&std::mem::take(&mut self.ops));
            out
        });
        while let Some((index, scan)) = scans.last_mut() {
            let index = *index;
            let (selection, Walk { base, binding, exceptions, band, .. }) =
                (&query.plan.selections[index], &mut self.walks[index]);
            let aimed = binding.aimed_form().cloned();
            let selection = aimed.as_deref().unwrap_or(selection);
            let section = &mut Section { selection, out, room, exceptions, is_closing: true };
            let is_over = scan.step(
                base,
                binding,
                band.as_deref().and_then(Band::rim),
                cuts,
                Step::Lookup.within(request.budget),
                section,
            );
            if section.is_full() {
                return Err(Stop::TooLarge);
            }
            if is_over && let Some((_, Scan::Nearest(_))) = scans.pop() {
                let areas = Scan::of_areas(base.target.region(), binding.target.region(), true);
                scans.extend(areas.into_iter().rev().map(|scan| (index, scan)));
            }
            let walk = &self.walks[index];
            if is_over && walk.binding.target.owner().is_some() {
                self.may_have_strays |=
                    self.is_snapshot || cuts.is_reshaped && walk.has_strays(selection, cuts.after);
            }
            if !scans.is_empty() && request.is_spent() {
                return Err(Stop::Budget);
            }
        }
        (self.ops, self.stage) = (workbench.finish(std::mem::take(out)), Stage::Closed);
        Ok(())
    }
}
