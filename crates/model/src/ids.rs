//! Names and counters, each a type of its own.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// A zone's shard: `y * columns + x`.
    ShardId(u16);
    /// How many transactions a shard has made. The first is at 1, and there are no holes.
    Position(u64);
    /// A logical time. It rises with every transaction of a shard, and is above the stamp of every
    /// transaction that one needs. It follows the wall clock when it can, but nothing relies on that.
    Stamp(u64);
    /// An envelope's number in the queue from one shard to another. The first is 1.
    Seq(u64);
    /// Stands for one name of an enum's variant, in all the enums of a world and for ever.
    VariantId(u16);
    /// Stays the same for a column's name. Below 64. A row's place is always column 0.
    ColumnId(u8);
    /// A row's name within its table. Below 2^53, so that it is an ordinary number in JavaScript.
    Key(u64);
    /// A node's name for as long as it is a member, whatever becomes of its disk.
    NodeId(u32);
    /// A replica's name in its group. A replacement never takes an old one's.
    ReplicaId(u64);
    /// Names one thread of a gateway process. The high 8 bits number the thread, and the rest are drawn at random each
    /// time the process starts.
    GatewayId(u64);
    /// Names one thread of an edge process, in the same way.
    EdgeId(u64);
    /// Drawn at random by a client, and kept across its reconnects. Below 2^53.
    SessionId(u64);
    /// Drawn at random when a cluster is founded, and [in part](crate::family) when it is restored.
    /// Positions of different histories are unrelated. Below 2^53.
    HistoryId(u64);
    /// Drawn at random when a cluster's logical clock is started, which happens after all its nodes have stopped. So two
    /// worlds that start from copies of the same folders differ in it. Below 2^53.
    TimelineId(u64);
}

impl TimelineId {
    /// No clock has this id. It stands for what a backup held before backups had timelines.
    pub const NONE: Self = Self(0);

    /// An id that is made of random bits.
    pub fn draw(bits: u64) -> Self {
        Self((bits >> 11).max(1))
    }
}

/// Stays the same for a table's name when the game is published again. `schema::encoding` says how it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TableId(pub u16);

impl TableId {
    const BITS: u32 = 10;
    /// The most tables that a game can have.
    pub const LIMIT: usize = 1 << Self::BITS;
    /// The most tables that version 1 of the schema's encoding can tell apart.
    pub const VERSION_1_LIMIT: usize = 256;
}

impl fmt::Display for TableId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl ShardId {
    /// The most zones a world can have: a minted key has room for this many.
    pub const LIMIT: usize = 1 << 14;
}

/// The bit that is set in the id of a gateway's process, and clear in that of an edge's.
const GATEWAY_BIT: u64 = 1 << 55;

impl GatewayId {
    /// The id of a new process.
    pub fn from_random(random: u64) -> Self {
        Self(random | GATEWAY_BIT).process()
    }

    /// The id under which nodes know this thread's process, which is also the id of its first thread.
    pub fn process(self) -> Self {
        Self(self.0 << 8 >> 8)
    }

    /// The id of the thread with this index in the same process.
    pub fn thread(self, index: usize) -> Self {
        Self(self.process().0 | (index as u64) << 56)
    }

    /// Which of its process's threads this is.
    pub fn thread_index(self) -> usize {
        (self.0 >> 56) as usize
    }
}

impl EdgeId {
    /// The id of a new process that is only an edge.
    pub fn from_random(random: u64) -> Self {
        Self(random & !GATEWAY_BIT).process()
    }

    /// Whether this is the edge inside a gateway, which has that gateway's id.
    pub fn is_in_gateway(self) -> bool {
        self.0 & GATEWAY_BIT != 0
    }

    /// The id under which gateways know this thread's process, which is also the id of its first thread.
    pub fn process(self) -> Self {
        self.thread(0)
    }

    /// The id of the thread with this index in the same process.
    pub fn thread(self, index: usize) -> Self {
        Self(GatewayId(self.0).thread(index).0)
    }

    /// Which of its process's threads this is.
    pub fn thread_index(self) -> usize {
        GatewayId(self.0).thread_index()
    }
}

impl Position {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn previous(self) -> Self {
        Self(self.0 - 1)
    }
}

impl ColumnId {
    pub const PLACE: Self = Self(0);
}

impl Key {
    /// Chosen keys are below this, and minted keys are not.
    pub const FIRST_MINTED: u64 = 1 << 52;
    pub const LIMIT: u64 = 1 << 53;
    /// A loaded key is below this, which leaves its shard a billion more to mint.
    pub const LOADED_LIMIT: u64 = Self::LIMIT - (ShardId::LIMIT as u64) * (1 << 30);

    /// How many keys a shard can mint. The one after those is that of [`RowId::of_zone`].
    pub const MINTED_MAX: u64 = (Self::LIMIT - Self::FIRST_MINTED) / ShardId::LIMIT as u64 - 1;

    /// `count` must be below [`Key::MINTED_MAX`].
    pub fn minted(shard: ShardId, count: u64) -> Self {
        assert!(count < Self::MINTED_MAX, "shard {shard} has minted all its keys");
        Self(Self::FIRST_MINTED + count * ShardId::LIMIT as u64 + u64::from(shard.0))
    }

    /// The shard that mints this key, in a world that has so many shards.
    pub fn minter(self) -> Option<ShardId> {
        self.is_minted().then_some(ShardId((self.0 % ShardId::LIMIT as u64) as u16))
    }

    /// How many keys `shard` has minted before this one, if this is one that it mints.
    pub fn minted_count(self, shard: ShardId) -> Option<u64> {
        let (offset, shards) = (self.0.checked_sub(Self::FIRST_MINTED)?, ShardId::LIMIT as u64);
        (offset % shards == u64::from(shard.0)).then_some(offset / shards)
    }

    pub fn is_minted(self) -> bool {
        self.0 >= Self::FIRST_MINTED
    }
}

/// A row's name in the whole world. Sorts by key, then by table.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "u64", from = "u64")]
pub struct RowId(u64);

impl RowId {
    /// Sorts after every other row.
    pub const LAST: Self = Self((Key::LIMIT << TableId::BITS) - 1);

    pub fn new(table: TableId, key: Key) -> Self {
        Self((key.0 % Key::LIMIT) << TableId::BITS | u64::from(table.0))
    }

    /// Stands for a zone in a run that is addressed to no row, such as a tick. Its home is that zone, and its key is the
    /// last that the zone could mint.
    pub fn of_zone(shard: ShardId) -> Self {
        Self::new(TableId(0), Key(Key::LIMIT - ShardId::LIMIT as u64 + u64::from(shard.0)))
    }

    /// Whether it is from [`RowId::of_zone`].
    pub fn is_zone(self) -> bool {
        self.key().0 >= Key::LIMIT - ShardId::LIMIT as u64
    }

    #[inline]
    pub fn table(self) -> TableId {
        TableId(self.0 as u16 % TableId::LIMIT as u16)
    }

    #[inline]
    pub fn key(self) -> Key {
        Key(self.0 >> TableId::BITS)
    }
}

/// On the wire the "minted" bit goes last, so that both kinds of key make short varints. The table's two high bits
/// go above the key, where release 0.1 had zeros.
impl From<RowId> for u64 {
    #[inline]
    fn from(id: RowId) -> u64 {
        let (key, table) = (id.key(), u64::from(id.table().0));
        (table >> 8) << 61 | (key.0 % Key::FIRST_MINTED) << 9 | u64::from(key.is_minted()) << 8 | table & 0xff
    }
}

impl From<u64> for RowId {
    #[inline]
    fn from(wire: u64) -> Self {
        let key = (wire >> 9) % Key::FIRST_MINTED + (wire >> 8 & 1) * Key::FIRST_MINTED;
        Self::new(TableId(((wire >> 61 & 3) << 8 | wire & 0xff) as u16), Key(key))
    }
}

impl fmt::Debug for RowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.table(), self.key())
    }
}

/// A call's identity: the same in every attempt. A session numbers its calls upwards from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId {
    pub caller: Key,
    pub session: SessionId,
    pub number: u64,
}
