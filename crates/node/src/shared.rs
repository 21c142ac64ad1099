//! A node's copy of the shared tables, and how it is brought up to date from another node's.
//!
//! The node of the shared shard's writer makes each version from that shard's log (`replica/shared.rs`), and announces
//! it with the first page of its changes. Every other node fetches what it lacks from any node that has more: the
//! announcer, the sender of an envelope that it must hold back, or one that it asks at random. So a version that one zone
//! has used reaches the others even if the shared shard has stopped. The copy is kept only in memory.

use crate::context::NodeContext;
use crate::extraction::Extraction;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;
use std::time::Duration;
use zonedb_format::map::{Holds, Placement};
use zonedb_format::shared::{CopyMessage, Page, PageRequest};
use zonedb_format::{Message, Peer};
use zonedb_model::{Moment, NodeId, Position, rare};
use zonedb_shard::SharedTables;

/// How often a node asks another whether it has a later version, in case it has missed an announcement.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// The same, while it knows that it is behind.
const ASK_WHEN_BEHIND: Duration = Duration::from_millis(50);
/// The node asks after a page that has not come by then, and asks for it again if it was lost. It looks for another
/// source after `PAGE_TRIES` such waits in which it was lost or the source was silent, or after `PAGE_WAITS_MAX` in all.
const PAGE_WITHIN: Duration = Duration::from_millis(400);
const PAGE_TRIES: u8 = 4;
const PAGE_WAITS_MAX: u8 = 75;
/// Once a node has been behind for this long, its zones no longer wait for the copy as a whole.
const ZONES_WAIT_FOR: Duration = Duration::from_secs(3);

/// All that a node keeps of the shared tables.
#[derive(Default)]
pub struct Shared {
    /// What its zones read. It is indexed for the node's game, and its version only rises.
    pub copy: Option<SharedTables>,
    /// `copy` or `is_overdue` has changed since the node last looked.
    pub has_advanced: bool,
    behind_since: Option<Moment>,
    /// It has long been behind, so a zone that needs a later copy runs what reads no shared table.
    pub is_overdue: bool,
    /// The latest version that it knows to exist.
    wanted: Position,
    ask_at: Moment,
    transfer: Option<Transfer>,
    /// While this node writes the shared shard.
    pub extraction: Option<Extraction>,
}

/// A later version that is being fetched from one node.
struct Transfer {
    source: NodeId,
    /// Names the request for the next page. It is drawn anew for each page, so a late copy of another is ignored.
    ticket: u64,
    wanted: PageRequest,
    /// The source's, as of the first page. The order of its rows stays the same for as long as both do.
    horizon: Position,
    life: u64,
    draft: SharedTables,
    tries: u8,
    waits: u8,
}

/// A request for a first page has the asker's version as its ticket, so that any node's answer can be taken.
fn first_ticket(have: Option<Position>) -> u64 {
    have.map_or(0, |have| have.0 + 1)
}

impl Shared {
    /// The version of the copy.
    pub fn version(&self) -> Option<Position> {
        self.copy.as_ref().map(|copy| copy.version().position)
    }

    /// Whether the node lacks a version that it knows to exist.
    pub fn is_behind(&self) -> bool {
        self.version().is_none_or(|version| version < self.wanted)
    }

    /// Notes that some zone has used this version.
    pub fn want(&mut self, version: Position) {
        self.wanted = self.wanted.max(version);
    }

    /// Goes on with the indexes that lack rows, also in the drafts that will take the copy's place. Returns whether any is left.
    pub fn build_indexes(&mut self, count: usize) -> bool {
        let drafts = self
            .transfer
            .iter_mut()
            .map(|it| &mut it.draft)
            .chain(self.extraction.iter_mut().map(|it| &mut it.draft));
        self.copy
            .iter_mut()
            .chain(drafts)
            .fold(false, |has_more, tables| tables.build_indexes(count) | has_more)
    }

    fn watch_delay(&mut self, now: Moment, is_needed: bool) {
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| is_needed && self.is_behind());
        let is_overdue = self.behind_since.is_some_and(|since| now - since >= ZONES_WAIT_FOR);
        self.has_advanced |= std::mem::replace(&mut self.is_overdue, is_overdue) != is_overdue;
    }
}

impl NodeContext {
    /// Whether this node may have to run zones that read shared tables.
    pub fn needs_shared_tables(&self) -> bool {
        let holds_shards = self.config.holds != Holds::Directory || self.game.is_some();
        holds_shards && self.atlas.map().is_some_and(|map| map.shared_shard().is_some())
    }

    /// Whether it runs a game with shared tables, and has no copy of them at all.
    pub fn lacks_shared_tables(&self) -> bool {
        self.shared.copy.is_none()
            && self.game.as_ref().is_some_and(|it| !it.game.schema.shared_tables().is_empty())
    }

    /// Gives a copy the indexes of the node's game. A large one's are finished by [`Shared::build_indexes`].
    pub fn indexed(&self, mut tables: SharedTables) -> SharedTables {
        self.game.iter().for_each(|loaded| tables.begin_indexes(&loaded.game.schema));
        tables.build_indexes(self.config.limits.shard.slice_rows);
        tables
    }

    /// The node has loaded another game, which may have other indexes.
    pub fn index_shared_again(&mut self) {
        let old = (self.shared.copy.take(), self.shared.extraction.take());
        self.shared.copy = old.0.clone().map(|copy| self.indexed(copy));
        if old.0.as_ref().is_some_and(|copy| copy.row_count() > self.config.limits.shard.slice_rows) {
            // It may have the last of an index that the game has dropped.
            self.discard(old);
        }
    }

    /// Makes this the copy, if it is later. Returns whether it was.
    pub fn adopt_shared(&mut self, tables: SharedTables) -> bool {
        let is_later = self.shared.version() < Some(tables.version().position);
        if is_later {
            (self.shared.copy, self.shared.has_advanced) = (Some(self.indexed(tables)), true);
        }
        is_later
    }

    /// Tells every other node of the copy's version, which follows `previous`.
    ///
    /// The first page goes along unasked, ahead of any entry in which a zone here uses that version. If this node then
    /// failed before it could be asked, the zone's next writer would have no copy that it may read (D2).
    pub fn announce_shared(&mut self, previous: Option<Position>) {
        let Some(version) = self.shared.version() else { return };
        let wanted = PageRequest { have: previous, after: None };
        let page = previous.and_then(|_| self.shared_page(wanted));
        for node in self.others_with_shards().collect::<Vec<_>>() {
            if let Some(page) = &page {
                self.send_page(node, first_ticket(previous), page.clone());
            }
            self.send(Peer::Node(node), Message::Shared(CopyMessage::Announce(version)));
        }
    }

    /// `source` has this version. The node fetches it from there, unless it has it or is fetching already.
    pub fn learn_of_shared(&mut self, source: NodeId, version: Position) {
        let is_news = source != self.me() && (version > self.shared.wanted || self.shared.copy.is_none());
        self.shared.want(version);
        if is_news && self.shared.is_behind() && self.shared.transfer.is_none() && self.needs_shared_tables()
        {
            self.ask_for_first_page(source);
        }
    }

    /// Asks again for what has not come. It is called at every tick.
    pub fn tend_shared(&mut self) {
        self.shared.watch_delay(self.now, self.needs_shared_tables());
        if !self.needs_shared_tables() {
            return;
        }
        if self.shared.is_behind() && self.shared.transfer.is_none() {
            self.shared.ask_at = self.shared.ask_at.min(self.now + ASK_WHEN_BEHIND);
        }
        if self.now < self.shared.ask_at {
            return;
        }
        if self.shared.transfer.take_if(|it| it.tries >= PAGE_TRIES || it.waits >= PAGE_WAITS_MAX).is_some() {
            rare!("node: the source of a copy of the shared tables fell silent");
        }
        if let Some(Transfer { source, ticket, tries, waits, .. }) = &mut self.shared.transfer {
            *tries += u8::from(!self.peers.has_heard(*source, PAGE_WITHIN));
            *waits += 1;
            let (to, late) = (Peer::Node(*source), CopyMessage::PageLate { ticket: *ticket, tries: *tries });
            self.shared.ask_at = self.now + PAGE_WITHIN;
            return self.send(to, Message::Shared(late));
        }
        let others: Vec<_> = self.others_with_shards().collect();
        if let Some(source) = others.into_iter().choose(&mut self.random) {
            self.ask_for_first_page(source);
        }
    }

    pub fn on_shared_message(&mut self, from: NodeId, message: CopyMessage) {
        match message {
            CopyMessage::Announce(version) => self.learn_of_shared(from, version),
            CopyMessage::Request { ticket, wanted } => {
                if let Some(page) = self.shared_page(wanted) {
                    self.send_page(from, ticket, page);
                }
            }
            // The node asks again, and by then it may have that game.
            CopyMessage::Page { game_version, .. } if game_version > self.game_version() => {}
            CopyMessage::Page { ticket, life, page, .. } => self.on_page(from, ticket, life, page),
            CopyMessage::PageLate { ticket, tries } => {
                self.send(Peer::Node(from), Message::Shared(CopyMessage::PageSent { ticket, tries }))
            }
            CopyMessage::PageSent { ticket, tries } => {
                let transfer = self.shared.transfer.as_ref();
                if transfer.is_some_and(|it| (it.source, it.ticket, it.tries) == (from, ticket, tries)) {
                    self.ask_for_next_page();
                }
            }
        }
    }

    /// A page of the copy, unless that is no later than the asker's.
    pub fn shared_page(&self, wanted: PageRequest) -> Option<Page> {
        self.shared.copy.as_ref()?.page(wanted, self.config.limits.piece_bytes)
    }

    fn send_page(&mut self, to: NodeId, ticket: u64, page: Page) {
        let (life, game_version) = (self.config.random_seed, self.game_version());
        self.send(Peer::Node(to), Message::Shared(CopyMessage::Page { ticket, life, game_version, page }));
    }

    fn on_page(&mut self, from: NodeId, ticket: u64, life: u64, page: Page) {
        let Some(mut transfer) = self.transfer_for(from, ticket, life, &page) else { return };
        self.shared.want(page.version.position);
        if (page.horizon, life) != (transfer.horizon, transfer.life) {
            rare!("node: a copy of the shared tables is fetched again from its start");
            return self.ask_for_first_page(from);
        }
        for (position, (id, cells)) in page.edits {
            transfer.draft.put(position, id, cells);
        }
        if page.next.is_some() {
            (transfer.ticket, transfer.wanted.after) = (self.random.random(), page.next);
            (transfer.tries, transfer.waits) = (0, 0);
            self.shared.transfer = Some(transfer);
            return self.ask_for_next_page();
        }
        transfer.draft.complete(page.version);
        self.adopt_shared(transfer.draft);
        if self.shared.is_behind() {
            self.ask_for_first_page(from);
        }
    }

    /// Takes the transfer that a page continues, or begins one. `None` if the page was not asked for, or is too late.
    fn transfer_for(&mut self, source: NodeId, ticket: u64, life: u64, page: &Page) -> Option<Transfer> {
        if self.shared.transfer.is_some() {
            return self.shared.transfer.take_if(|it| (it.source, it.ticket) == (source, ticket));
        }
        let have = self.shared.version();
        if ticket != first_ticket(have) {
            return None;
        }
        let base = self.shared.copy.clone().filter(|_| have >= Some(page.horizon));
        let draft = base.unwrap_or_else(|| self.indexed(SharedTables::empty(page.horizon)));
        let wanted = PageRequest { have, after: None };
        Some(Transfer { source, ticket, wanted, horizon: page.horizon, life, draft, tries: 0, waits: 0 })
    }

    fn ask_for_first_page(&mut self, source: NodeId) {
        let wanted = PageRequest { have: self.shared.version(), after: None };
        self.shared.ask_at = self.now + if self.shared.is_behind() { ASK_WHEN_BEHIND } else { ASK_EVERY };
        let request = CopyMessage::Request { ticket: first_ticket(wanted.have), wanted };
        self.send(Peer::Node(source), Message::Shared(request));
    }

    fn ask_for_next_page(&mut self) {
        let Some(Transfer { source, ticket, wanted, tries, .. }) = &mut self.shared.transfer else { return };
        *tries += 1;
        let (to, request) = (Peer::Node(*source), CopyMessage::Request { ticket: *ticket, wanted: *wanted });
        self.shared.ask_at = self.now + PAGE_WITHIN;
        self.send(to, Message::Shared(request));
    }

    fn others_with_shards(&self) -> impl Iterator<Item = NodeId> {
        let nodes: BTreeSet<_> = self.map().placements.iter().flat_map(Placement::nodes).collect();
        nodes.into_iter().filter(|node| *node != self.me())
    }
}
