//! Requests that have been read and not yet run, in one queue for each caller in each zone.
//!
//! Running them is the one job that others can make as large as they like. So it gets a slice of each turn, after
//! heartbeats, acknowledgements and syncs. Zones share that slice equally, and a zone's callers share its part equally.
//!
//! A caller who asks for more than that share builds up a queue, and is the only one to do so. Its new requests are
//! refused while its oldest has waited too long. That is how an overloaded node refuses its heaviest users first.
//!
//! A queue alone is no overload. One that a pause has left drains, and a caller that awaits its answers keeps a steady one.
//! So a zone is overloaded only once a request has waited as long as any may, or the node has more than it can run in that
//! time. It then keeps waits short until its queue is empty. See journal/acknowledgements.md.
//!
//! A publish has `onAdmit` run again for all of a zone's players at once. Those verdicts together have the share of one more
//! zone, so that no call waits for each of them.
//!
//! Keeping a queue for each caller costs a tenth as much as running its calls. So while half a slice runs all that
//! has come, the requests stay in one list in the order of their arrival.

use super::round_robin::{QUANTUM, Queue, RoundRobin};
use slab::Slab;
use std::collections::VecDeque;
use std::time::Duration;
use zonedb_format::Peer;
use zonedb_format::request::{AroundLoad, Ask, Call, Function, Request};
use zonedb_format::shared::edit_bytes;
use zonedb_model::{Key, RowId, SessionId, ShardId};

/// How long one turn may spend on requests.
pub const SLICE: Duration = Duration::from_millis(5);
/// In an overloaded zone, a caller's new requests are refused while its oldest has waited for this many slices. A node that
/// was only paused has had none, which is why this is not a time.
const REFUSE_AFTER_SLICES: u64 = 12;
/// A call that has waited for this many slices is refused when its turn comes, before its gateway would send it again.
const EXPIRE_AFTER_SLICES: u64 = 40;
/// A node that has so many slices' work waiting would let calls expire if it took more.
const SWAMPED_AT_SLICES: usize = 36;
/// Where this many callers wait, a light one goes before them.
const CROWD: usize = 16;
/// The most requests that wait in the order of their arrival. Half a slice runs about this many small calls.
const UNSORTED_MAX: usize = 512;
/// The same, by their size.
const UNSORTED_BYTES_MAX: usize = 1 << 20;
pub const BYTES_MAX: usize = 64 << 20;
/// A caller may hold this part of the bytes that are still free, so heavy callers leave room for light ones.
const ROOM_DIVISOR: usize = 8;
/// An empty backlog gives its memory back if it has had room for more requests than this.
const KEPT_PLACES_MAX: usize = 16 << 10;

/// What to do with a request whose turn has come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Run,
    Refuse,
}

#[derive(Default)]
pub struct Backlog {
    /// It is empty unless all the queues are.
    unsorted: VecDeque<(Peer, Request)>,
    /// What its requests have taken in this slice.
    unsorted_time: Duration,
    zones: RoundRobin<Lane, ZoneQueue>,
    /// Every caller's queue is a linked list in here. A new request takes the place of one that has just run, which is
    /// still in the processor's cache. With a buffer for each caller, it never was.
    waiting: Slab<Waiting>,
    slices: u64,
    /// The slices that have ended since one last left nothing waiting, and the requests that were served meanwhile.
    spell: (usize, usize),
    /// The thread's processor time when the last slice ended that left requests waiting.
    processor_time: Duration,
    bytes: usize,
}

struct Waiting {
    /// The number of slices that had ended when it came.
    since: u64,
    from: Peer,
    request: Request,
    /// The caller's next request, and its `since`.
    next: Option<(usize, u64)>,
}

#[derive(Default)]
struct ZoneQueue {
    callers: RoundRobin<Caller, CallerQueue>,
    requests: usize,
    is_overloaded: bool,
}

/// What has an equal share of each slice.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Zone(ShardId),
    /// The verdicts on a zone's players who have been admitted before.
    Readmissions(ShardId),
}

impl Lane {
    fn of(request: &Request) -> Self {
        match &request.ask {
            Ask::Presence(news) if news.admitted.is_some() && !news.is_beside_verdict() => {
                Self::Readmissions(request.shard)
            }
            _ => Self::Zone(request.shard),
        }
    }
}

/// Whose queue a request waits in.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Caller {
    Identity(Key),
    /// A gateway looks rows up for all its players, so one queue for the gateway would hold up their logins.
    Lookup(RowId),
    Operator(Peer),
}

impl Caller {
    fn of(from: Peer, request: &Request) -> Self {
        match request.ask {
            Ask::Locate(row) => Self::Lookup(row),
            Ask::Head(_) | Ask::Close(..) => Self::Lookup(RowId::default()),
            _ => request.identity().map_or(Self::Operator(from), Self::Identity),
        }
    }
}

#[derive(Default)]
struct CallerQueue {
    /// The oldest request's place in `Backlog::waiting` and its `since`, if there is any request.
    first: Option<(usize, u64)>,
    /// The newest request's place.
    last: usize,
    bytes: usize,
    /// For a light caller: how long its requests may run before it has to give up its turn.
    credit: Duration,
    /// The session and number of the last call that was refused.
    refused: Option<(SessionId, u64)>,
}

impl Backlog {
    /// Gives the request back if it is refused. `light_time` says how much more its caller can take and still use far less
    /// than an equal share of the zone, if that is shared by so many callers.
    pub fn push(
        &mut self,
        from: Peer,
        request: Request,
        light_time: impl FnOnce(&Request, usize) -> Duration,
    ) -> Option<Request> {
        let bytes = size(&request);
        if self.waiting.is_empty()
            && self.unsorted.len() < UNSORTED_MAX
            && self.bytes + bytes <= UNSORTED_BYTES_MAX
        {
            self.bytes += bytes;
            self.unsorted.push_back((from, request));
            return None;
        }
        self.sort();
        self.enqueue(from, request, light_time)
    }

    pub fn len(&self) -> usize {
        self.unsorted.len() + self.waiting.len()
    }

    /// Moves the unsorted requests to their callers' queues.
    fn sort(&mut self) {
        while let Some((from, request)) = self.unsorted.pop_front() {
            self.bytes -= size(&request);
            let zone = self.zones.queue(Lane::of(&request), |_| false);
            zone.requests += 1;
            let queue = zone.callers.queue(Caller::of(from, &request), |_| false);
            self.bytes +=
                queue.append(&mut self.waiting, Waiting { since: self.slices, from, request, next: None });
        }
    }

    fn enqueue(
        &mut self,
        from: Peer,
        request: Request,
        light_time: impl FnOnce(&Request, usize) -> Duration,
    ) -> Option<Request> {
        let zone = self.zones.queue(Lane::of(&request), |_| false);
        let caller = Caller::of(from, &request);
        let mut credit = Duration::ZERO;
        let queue = zone.callers.queue(caller, |callers| {
            credit = if callers >= CROWD { light_time(&request, callers) } else { Duration::ZERO };
            !credit.is_zero()
        });
        queue.credit += credit;
        let waited = queue.first.map_or(0, |(_, since)| self.slices - since);
        let is_full = queue.bytes * ROOM_DIVISOR >= BYTES_MAX.saturating_sub(self.bytes);
        let (is_long, (slices, served)) = (waited >= REFUSE_AFTER_SLICES, self.spell);
        zone.is_overloaded |= waited >= EXPIRE_AFTER_SLICES
            || is_long && self.waiting.len() * slices >= served * SWAMPED_AT_SLICES;
        if queue.judge(&request, is_full || zone.is_overloaded && is_long) == Verdict::Refuse {
            return Some(request);
        }
        self.bytes +=
            queue.append(&mut self.waiting, Waiting { since: self.slices, from, request, next: None });
        zone.requests += 1;
        None
    }

    /// Passes the next request to `handle`, and charges its zone and its caller the time that `handle` returns.
    pub fn serve(&mut self, mut handle: impl FnMut(Peer, &Request, Verdict) -> Duration) {
        self.spell.1 += 1;
        if let Some((from, request)) = self.unsorted.front() {
            self.bytes -= size(request);
            self.unsorted_time += handle(*from, request, Verdict::Run);
            self.unsorted.pop_front();
            // The other half is for light callers, if heavy ones have come before them.
            if self.unsorted_time >= SLICE / 2 {
                self.sort();
            }
            return;
        }
        self.zones.serve(|zone| {
            let mut took = Duration::ZERO;
            zone.callers.serve(|queue| {
                let (index, _) = queue.first.expect("it has work");
                let Waiting { since, from, ref request, next } = self.waiting[index];
                queue.first = next;
                let bytes = size(request);
                (self.bytes, queue.bytes) = (self.bytes - bytes, queue.bytes - bytes);
                let is_expired = self.slices - since >= EXPIRE_AFTER_SLICES;
                zone.is_overloaded |= is_expired;
                let verdict = queue.judge(request, is_expired && matches!(request.ask, Ask::Call(_)));
                took = handle(from, request, verdict);
                self.waiting.remove(index);
                let credit = queue.credit;
                queue.credit = credit.saturating_sub(took);
                if took < credit {
                    return Duration::ZERO;
                }
                // One call a turn keeps a round short in a zone that has thousands of callers.
                if verdict == Verdict::Run { took.max(QUANTUM) } else { took }
            });
            zone.requests -= 1;
            zone.is_overloaded &= zone.requests > 0;
            took
        });
    }

    /// A slice in which the thread has hardly run goes on in the next turn. Otherwise a busy machine would make a handful of
    /// quick calls look like a flood.
    pub fn end_slice_unless_preempted(&mut self, processor_time: Option<Duration>) {
        if processor_time.is_none_or(|used| used >= self.processor_time + SLICE / 2) {
            self.processor_time = processor_time.unwrap_or(self.processor_time);
            self.end_slice();
        }
    }

    fn end_slice(&mut self) {
        self.sort();
        (self.slices, self.unsorted_time) = (self.slices + 1, Duration::ZERO);
        self.spell = if self.waiting.is_empty() { (0, 0) } else { (self.spell.0 + 1, self.spell.1) };
        if self.waiting.is_empty() && self.waiting.capacity() > KEPT_PLACES_MAX {
            self.waiting = Slab::new();
        }
    }

    /// Roughly the requests that will be served next, in order.
    pub fn upcoming(&self) -> impl Iterator<Item = &Request> + Clone {
        let queues = self.zones.iter().flat_map(|zone| zone.callers.iter());
        let sorted = queues.filter_map(|queue| Some(&self.waiting[queue.first?.0].request));
        self.unsorted.iter().map(|(_, request)| request).chain(sorted)
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }
}

impl CallerQueue {
    /// Returns the request's size.
    fn append(&mut self, all: &mut Slab<Waiting>, waiting: Waiting) -> usize {
        let (bytes, since) = (size(&waiting.request), waiting.since);
        let index = all.insert(waiting);
        let link = if self.first.is_some() { &mut all[self.last].next } else { &mut self.first };
        *link = Some((index, since));
        (self.last, self.bytes) = (index, self.bytes + bytes);
        bytes
    }

    /// A call that must follow a refused one is refused too. The shard would only decline it as early, after its wait,
    /// and the session's later calls would pile up behind it at the gateway.
    fn judge(&mut self, request: &Request, is_overloaded: bool) -> Verdict {
        let call = if let Ask::Call(call) = &request.ask { Some(call) } else { None };
        let predecessor = call.and_then(|call| Some((call.id.session, call.after?)));
        if !is_overloaded && (predecessor.is_none() || predecessor != self.refused) {
            return Verdict::Run;
        }
        self.refused = call.map(|call| (call.id.session, call.id.number)).or(self.refused);
        Verdict::Refuse
    }
}

impl Queue for ZoneQueue {
    fn is_empty(&self) -> bool {
        self.requests == 0
    }
}

impl Queue for CallerQueue {
    fn is_empty(&self) -> bool {
        self.first.is_none()
    }
}

/// About how much memory a request takes.
pub fn size(request: &Request) -> usize {
    let load_bytes = |load: &zonedb_format::request::Load| -> usize {
        load.rows.iter().map(|row| size_of_val(row) + row.cells.view().bytes().len()).sum()
    };
    size_of::<Request>()
        + match &request.ask {
            Ask::Upload(upload) | Ask::AroundLoad(AroundLoad::EndUpload { part: upload, .. }) => {
                upload.edits.iter().map(|(_, cells)| edit_bytes(cells.as_ref())).sum()
            }
            Ask::Call(Call { name: Function::Named(name), args, .. }) => {
                name.len() + args.view().bytes().len()
            }
            Ask::Call(call) => call.args.view().bytes().len(),
            Ask::Load(load) | Ask::AroundLoad(AroundLoad::Try(load)) => load_bytes(load),
            Ask::AroundLoad(
                AroundLoad::Make { load, carried, .. } | AroundLoad::MakeExact { load, carried, .. },
            ) => {
                let timers = carried.timers.iter().flat_map(|(_, timers)| timers);
                load_bytes(load)
                    + timers.map(|it| size_of_val(it) + it.args.view().bytes().len()).sum::<usize>()
            }
            Ask::Locate(_)
            | Ask::Head(_)
            | Ask::Close(..)
            | Ask::Registry(_)
            | Ask::AroundLoad(_)
            | Ask::SearchArchives(_)
            | Ask::Await { .. }
            | Ask::Presence(_)
            | Ask::Lookup(_)
            | Ask::DeadLetters { .. } => 0,
        }
}

#[cfg(test)]
mod tests;
