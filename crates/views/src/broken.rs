//! The ways in which a stream's own state can turn out to disagree with the mirrors.
//!
//! Such a bug costs only that stream, since its client resumes from a token that has none of this state. The code that
//! finds one [notes it](crate::work::Work::note_broken), and goes on with any harmless value. No frame is sent after that.

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Broken {
    #[error("a search or a cache lists a row that is not there")]
    NoSuchRow,
    #[error("a band cannot tell its result's last row")]
    NoLastRow,
    #[error("the rim of a nearest K differs from a new search")]
    StaleRim,
    #[error("a query follows a row that its stream does not")]
    NoSuchAnchor,
    #[error("a frame reads a shard that its cut lacks")]
    NoSuchShard,
    #[error("a draft has a subscription that has ended")]
    NoSuchSubscription,
    #[error("a section has exceptions, although its binding has not changed")]
    StrayExceptions,
}
