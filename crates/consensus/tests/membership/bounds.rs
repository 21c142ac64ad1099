//! How much may happen in one check, and which part of the rule is left out of it.

use zonedb_format::members::Members;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Of each replica. The last are the ones that the map wants, so with three voters four make one move and five make two.
    pub machines: &'static [u8],
    pub voters: usize,
    /// The voters that a writer may find absent, and so demote, though they are running.
    pub absent: &'static [usize],
    /// An operator may have a demoted voter count again without a nomination. No disk goes back unnoticed after that.
    pub reinstates: bool,
    /// The voter that the operator gives up for that. The voter has stopped for good, so a disk may then go back unnoticed.
    pub given_up: Option<usize>,
    /// The first membership, given one that has the founders as voters and the newcomers as learners.
    pub begins: fn(Members) -> Members,
    /// What the map wants once one move has been made.
    pub sequel: Option<Sequel>,
    /// Who may lead the first term. Founder 1 is like 0 if it is leaving, and like 2 if it is staying.
    pub first_leaders: &'static [u8],
    pub terms: u8,
    pub campaigns: u8,
    /// A membership is as good an entry to lose as a call, so these come only after the last.
    pub calls: u8,
    /// Memberships proposed. A move takes three.
    pub changes: u8,
    /// Of a machine's disks. Another machine's are lost only once the first's replicas have caught up.
    pub losses: u8,
    /// The one machine that may be lost, if not any.
    pub fragile: Option<u8>,
    /// A lost disk may come back with any prefix of its log, and not only empty.
    pub restores: bool,
    /// Every loss is noticed, so the replica is doubted. Any number of machines may then lose their disks together.
    pub doubts: bool,
    /// Besides those losses, one machine at a time may go back, or with `twins` be cloned, with nothing to notice it.
    pub unnoticed: bool,
    /// An operator may vouch for a disk and waive any voters at any time, though they are running, unless a disk has gone back unnoticed.
    pub waivers: bool,
    /// After the last loss, an operator may stop and name just these voters, and falsely vouch for every other disk. That is only
    /// while some other voter, which is neither doubted nor has gone back, has every commit and knows of every election. With no names it is `zonedb adopt`.
    pub false_word: Option<&'static [usize]>,
    /// The process of one lost disk may go on running, beside the one that replaces it.
    pub twins: bool,
    /// With the disk as it was, and inquiries that are made again.
    pub restarts: u8,
    /// A leader's own sync is a step, so a restart can lose entries that it has sent.
    pub slow_syncs: bool,
    /// A witness may not know that the last membership in its log has committed, as after a power cut.
    pub forgets_commits: bool,
    /// A replica that does not lead may copy any log that is more up to date than its own, as from a failed node.
    pub copies: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sequel {
    /// It records the end of the first move, and then makes a second. So a listener's map may be between the two.
    SecondMove,
    /// It never hears that the move has ended, and takes back the voter that was swapped out.
    TakenBack,
}

/// A part of the rule that is taken out, to show that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    NoHearing,
    NoFloor,
    VotesInAdoptedTerm,
    BelievesItsNeighbour,
    DoesNotWaitForNominee,
    CountsAnyBallot,
    /// It goes by the newest membership that anyone names, committed or not.
    NewestMembershipOnly,
    /// A swap counts as four plain voters.
    FourVoters,
    /// Nobody ignores a superseded process. This was the rule up to commit 1f32755.
    NoFencing,
    /// What a replica knows of a successor is not stored.
    ForgetsSuccessorAtRestart,
    NoVectorWithAnswer,
    /// A starting replica that learns of a successor still counts the superseded process as heard.
    KeepsSupersededAnswer,
    /// It still counts the answer of a process whose node has since started on a lost disk.
    KeepsAnswerOfLostDisk,
    NoVectorWithMembership,
    NoVectorWithAcknowledgement,
    /// A starting replica waits until a witness knows of the commit by which the map has retired a voter.
    WaitsForNewsOfRetirement,
    /// A replica copies a log that is longer than its own, whatever its last term.
    CopiesAnyLongerLog,
    /// Only the term is taken from a learner. This was the rule of release 0.1.
    IgnoresLearners,
    /// A doubted replica goes on like any other. This was the rule up to commit 23e19fe7, after an override at the latest.
    StartsOnDoubtedMajority,
    /// A doubted replica goes on as soon as it has heard enough for the first time.
    NoSecondRound,
    /// A replica that is not doubted takes a doubted voter's answer like any other. This was the rule of release 0.3.
    VouchesForItself,
    /// A replica is sound as soon as it has a floor. That was too.
    SoundBelowFloor,
    /// A replica goes on once a majority of undoubted disks has answered, with its own among them.
    TrustsOneUndoubtedDisk,
    /// Acknowledgements and ballots say nothing of the other voters' starts.
    NoVectorWithVotes,
    /// A voter is excused as soon as its demotion has been proposed.
    TrustsUncommittedDemotion,
    PromotesWithoutNomination,
    /// A demoted voter's log sets no floor.
    DemotedIsLearner,
    /// The same, but only once its demotion has committed.
    DemotedIsLearnerOnceCommitted,
    /// A replica that knows its disk to be bad excuses the demoted voter too.
    DoubtedExcusesDemoted,
    /// It takes a demoted voter for a sound witness.
    TrustsDemotedWitness,
    /// A candidate or a leader goes on in its term when it is told to count the demoted voter.
    KeepsVotesAtReinstatement,
    /// A replica that is vouched for may skip a voter that nobody has named, as one that has counted its witnesses may.
    WordExcusesUnnamed,
    /// The voter that the operator gives up is only cut off, and runs on.
    GivesUpRunningVoter,
    /// In a swap, a replica counts its witnesses only among the old voters.
    SkipsNewVoters,
}

impl Bounds {
    /// Whether a replica can start without a word to some voter, who may be leading or standing.
    pub fn skips_voters(&self) -> bool {
        self.voters > 3 || !self.absent.is_empty()
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
