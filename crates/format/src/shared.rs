//! Versions of the shared tables, changes to them, and the messages by which nodes copy them.

use serde::{Deserialize, Serialize};
use zonedb_model::shared::RowEdit;
use zonedb_model::{Cells, Position, RowId, Stamp, TableId};

/// One state of all the shared tables: the transaction of the shared shard that completed it. The default is the empty
/// state that a world begins with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub position: Position,
    pub stamp: Stamp,
}

/// One part of a change that an operator makes to the shared tables. The shard stages the parts, and applies them
/// once it has the last, so zones see all of them or none. A part may be sent again, and is sent only once the one
/// before it has been answered. The last is answered, with the new version's position, once all have been applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    /// Drawn at random for each change. The first part of another change discards what this one has staged.
    pub job: u64,
    /// The version from which the edits were worked out. The change is rejected if one of `tables` has changed since.
    pub base: Position,
    /// The tables that the edits were worked out from, which include all that they change.
    pub tables: Vec<TableId>,
    /// Counts from 0.
    pub index: u32,
    pub is_last: bool,
    pub edits: Vec<RowEdit>,
}

impl Upload {
    /// The most parts that one change may have.
    pub const PARTS_MAX: u32 = 4096;
    /// The rejection of a change that lost a race with another. It may be worked out and sent anew.
    pub const CONFLICT: &str = "the shared tables were changed by someone else meanwhile";

    /// Cuts a change into parts of about `part_bytes`. It has a part even if it has no edits, because another change may
    /// be under way. That part makes a version only in a world that has none, for which start hooks may be waiting.
    pub fn parts(
        job: u64,
        base: Position,
        tables: &[TableId],
        edits: Vec<RowEdit>,
        part_bytes: usize,
    ) -> Vec<Self> {
        let (mut parts, mut room) = (Vec::<Self>::new(), 0usize);
        let part = |index: usize| Self {
            job,
            base,
            tables: tables.into(),
            index: index as u32,
            is_last: false,
            edits: Vec::new(),
        };
        parts.extend(edits.is_empty().then(|| part(0)));
        for edit in edits {
            if room == 0 {
                parts.push(part(parts.len()));
                room = part_bytes;
            }
            room = room.saturating_sub(edit_bytes(edit.1.as_ref()));
            parts.last_mut().expect("a part was begun").edits.push(edit);
        }
        parts.last_mut().into_iter().for_each(|last| last.is_last = true);
        parts
    }
}

/// What an edit counts as in a part or a page. Handling a row takes time however small it is.
pub fn edit_bytes(cells: Option<&Cells>) -> usize {
    const OVERHEAD_BYTES: usize = 64;
    OVERHEAD_BYTES + cells.map_or(0, |cells| cells.view().bytes().len())
}

/// How nodes bring their copies up to date from each other. Any of these may be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyMessage {
    /// A hint: the sender has this version.
    Announce(Position),
    /// A node that has a later version than the asker's answers with a `Page`.
    Request { ticket: u64, wanted: PageRequest },
    /// `life` differs with each start of the sender, whose copy may then be older than it was. No row of
    /// the copy was written by a game later than `game_version`.
    Page { ticket: u64, life: u64, game_version: u64, page: Page },
    /// The page for this ticket has not come. The answer queues behind it, so it shows whether the page was lost.
    PageLate { ticket: u64, tries: u8 },
    /// Answers `PageLate`.
    PageSent { ticket: u64, tries: u8 },
}

/// Asks for the rows that have changed since a version, in the order of their last changes.
///
/// A row that changes while the pages are being read moves to the end of that order, and is read again. So whoever
/// reaches the end has exactly the sender's latest version, and the sender keeps nothing for its readers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageRequest {
    /// The version that the asker has, if any.
    pub have: Option<Position>,
    /// [`Page::next`] of the page before.
    pub after: Option<(Position, RowId)>,
}

/// Some of the answer to a [`PageRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The sender's.
    pub version: Version,
    /// The sender does not know what was changed up to this position. For an asker that is older, the pages hold every
    /// row. If it differs from the last page's, the order has changed and the asker must begin again.
    pub horizon: Position,
    /// Each with the position of the change.
    pub edits: Vec<(Position, RowEdit)>,
    /// `None` on the last page.
    pub next: Option<(Position, RowId)>,
}
