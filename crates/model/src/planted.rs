//! Bugs that the simulator plants in the cores, to show that it would find them.
//!
//! In a release build each test for one is a constant, so none is compiled in. In the profiles `dev` and `sim`, none is on
//! unless the thread itself has called `plant`, and no flag, file or message leads there.

/// Whether this build has the bugs. A Cargo feature would not do, since it would reach every binary that is built together
/// with the simulator.
pub const ARE_COMPILED: bool = cfg!(debug_assertions);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AcknowledgeBeforeSync,
    FeedUncommitted,
    ArrivalNeedsOnlySource,
    ReleaseNeedsNothing,
    TrustRestartedDisk,
    /// A group starts once its voters have heard each other, however many of them are doubted or waived.
    StartOnDoubtedMajority,
    /// A restarted replica takes the answer of an emptied voter for proof that its own disk is current.
    VouchForOwnDisk,
    /// A node counts the votes and acknowledgements of every process with a voter's id.
    HeedSupersededProcess,
    ForgetCallsInMove,
    ResumeOffByOne,
    /// A frame takes the head of each mirror, however late some zone is.
    FramesPassLateZones,
    /// A frame waits only for the zones of the rows that its queries follow, such as one whose column aims a query.
    FramesAwaitOnlyAnchors,
    /// A stream asks its other zones to close their time so that it can pass a closing.
    ClosingsCauseClosings,
    /// A stream asks for no closing to pass a change that it cannot see, however old that is.
    UnseenChangesStayUnpassed,
    /// A stream asks for no closing to show that a row has left a result.
    LeavingRowsGoUnseen,
    /// A writer promises a time without logging it, and its gateway takes the zone for closed up to there.
    CloseTimeWithoutLogging,
    /// A zone that a query comes to is read only from the client's floor.
    JoinZoneAtItsFloor,
    /// A group's window has only the changes around its first member.
    GroupWatchesOnlyItsFirst,
    /// Each member of a group is sent the changes since the earliest of their frames.
    GroupStartsAllTogether,
    /// A group takes a nearest K's rim along, although its window lacks some of the changes around that.
    GroupKeepsUnwatchedRim,
    /// A row that enters a view cannot be found where a search has listed it.
    SearchListsAbsentRow,
    /// Each view judges every update of the columns that it does not show.
    ViewsJudgeHiddenUpdates,
    /// A stream sends no op for such an update, although its transaction moves the result's edge past its row.
    EdgesPassSilentRows,
    /// The same in a group.
    GroupsEdgesPassSilentRows,
    /// A view in a room matches the rows at the same points of other rooms.
    RoomsOverlap,
    /// A move from one room to another counts as a step within a view.
    StepsPassWalls,
    /// The same in a group's window.
    GroupSeesThroughWalls,
    /// A filter keeps the first value that it has read from a column.
    FiltersOutlastColumn,
    /// A group takes a member through the change of a column that its filters read.
    GroupIgnoresViewersColumn,
    /// A group takes a member through a change that gives its limit another last row.
    GroupKeepsLastRow,
    /// A group is given each member twice. That must do no harm.
    GroupListsMembersTwice,
    /// A group shows a row in transit from a zone that joins, before the view has reached that zone.
    GroupReadsUnreachedZones,
    /// A group takes a member through a crossing although some of its rows are apart from it.
    GroupLeavesRowsBehind,
    /// A node that declines a request for overload runs it as well.
    RunDeclinedRequest,
    /// A gateway that has once refused a call for overload refuses all from then on.
    AdmissionStaysClosed,
    /// An edge lets nobody in from its queue of logins.
    QueueOfLoginsStaysShut,
    /// A gateway grants no logins after any one late round.
    DoorGoesByLastRound,
    /// A gateway grants no logins while a crowd is late, wherever its newcomers go.
    DoorGoesByCrowds,
    /// A gateway grants any number of logins while its clients make no calls.
    IdleLoginsHaveNoBrake,
    /// A gateway hands its clients over to one that is later than itself.
    HandOverToLateGateways,
    /// A writer takes any number of calls, however late its zone's watchers are.
    WritersIgnoreWatchers,
    /// A gateway asks for all its feed snapshots at once, without a plan, and begins again those that are slow to come.
    FetchAllAtOnce,
    /// One timer in twenty is dropped when it is due, without running its handler.
    SkipOneTimerInTwenty,
    /// A row arrives in a shard without its timers.
    LoseTimersInMove,
    /// A publish numbers parameters in the order that they are declared, whatever numbers they had before.
    NumberParametersByPosition,
    /// A publish may address a call to another row than before.
    AcceptChangedAddress,
    /// `onConnect` runs for each new lease, also for a player who is online.
    ConnectHookForEverySession,
    /// A writer ignores the news that a session has left.
    NeverCloseLeases,
    /// A writer acknowledges a session for which its row has no lease left.
    ForgetSessionsBeyondLeases,
    /// A node opens a lease however long the request was on its way.
    TakeExpiredArrivals,
    /// A node takes a player offline on the strength of gateways' reports of any age.
    TrustOldReports,
    /// A lease measures its gateway's silence by the wall clock.
    TimeSilenceByWallClock,
    /// Clocks that have all stepped confirm each other.
    ConfirmWithoutWitness,
    /// A node takes no notice of times that are far ahead of its own.
    OverlookPauses,
    /// A player counts as online in a game whose only hook is `onAdmit`.
    OnlineWithoutHooks,
    /// A session's lease at one gateway replaces its leases at the others.
    CloseLeasesOfOtherGateways,
    /// A stream stops following a minted key while it has no row.
    IgnoreAbsentMintedKeys,
    /// A call can create its own row again only in the key's home.
    RespawnOnlyAtHome,
    /// A call whose request has failed is answered as committed.
    ReportFailedExchangeAsCommitted,
    /// A row takes an ordered message without waiting for its predecessor.
    TakeOrderedMessagesAsTheyCome,
    /// An edge tells a client that its call was refused, although an earlier gateway may have run it.
    EdgePassesOnRefusal,
    /// A gateway lets a subject in under a key that another has claimed.
    TakeAnothersClaim,
    /// An edge resumes a client on another gateway without the positions of shards that have left its frontier.
    EdgeForgetsFloors,
    /// An edge resumes a client on another gateway without the positions of the answers that it has passed on.
    EdgeForgetsAnswers,
    /// An edge keeps its channel to a silent gateway, and passes on what frames still come for the clients that it moved.
    EdgePassesOnOldFrames,
    /// An edge closes the connection of a client whom one gateway has turned away, and tries no other.
    EdgeDropsDeclinedClient,
    /// An edge tells a client nothing while its gateway does not.
    EdgeSendsNoHeartbeats,
    /// A node runs calls and messages although their shard, their sender or their gateway has met a later game.
    RunOlderGame,
    /// A node runs a call with the claims that its gateway chose for another game.
    TakeClaimsOfAnyGame,
    /// A tick never runs again in a zone once it has thrown there, until the zone has another writer.
    EndTickAtException,
    /// The limits that refuse a call refuse a reply, a returned message or a timer too.
    LimitCompletingSteps,
    /// Logic runs on a large owner before its rows have followed it.
    ShowOwnerBeforeItsRows,
    /// A row that arrives in a room which does not exist stays there.
    IgnoreLateArrivalsInRooms,
    /// A row that was stranded has its turn although it is in a room that exists by then.
    EmptyLivingRooms,
    /// A room is created again before it has been emptied.
    ReuseRoomWithContents,
    /// A stream does not read the shard that a large owner's rows have yet to leave.
    ForgetSourceOfLargeOwner,
    /// The rows that a late pass has run in a period are run in it again by the next pass.
    TickAgainAfterLatePass,
    /// A tick remembers only the last period in which it has taken effect.
    ForgetEarlierPeriods,
    /// A search over a border finds a row in transit although it has read the zone in which the row has arrived.
    SeeRowInTransitAfterArrival,
    /// A new writer runs a tick in a period in which the last writer has run it.
    RepeatTickAfterFailover,
    /// A row that changes zones leaves its last turn in a tick behind.
    ForgetLastTurnInMove,
    /// A new writer runs its zone's start hooks again.
    StartZoneAgain,
    /// A writer takes a row that arrives for migrated, and so never migrates it unasked.
    MissArrivalsInMigration,
    /// A run's write carries its row's migration.
    MigrateAlongWithRun,
    /// A row that is migrated unasked keeps its old mark.
    MigrateWithoutMarking,
    /// The game's logic is given a search's rows as they are stored.
    ReadUnmigratedRows,
    /// A writer shows its neighbours the changes that it has not yet committed.
    ShowNeighboursUncommitted,
    /// A search over a border finds a row in each copy that has it.
    SeeCrossingRowTwice,
    /// A result with a limit is not filled up again when one of its rows is removed.
    LimitIgnoresRemovals,
    /// The frame in which a column stops naming a row still has that row's changes.
    ChangesOutlastAccess,
    /// A frame runs on past the change that aims one of its queries anew.
    FramesPassPivots,
    /// An event is logged by the shard that emits it, wherever its place is.
    LogEventWhereEmitted,
    /// A gateway that makes a new mirror leaves the events out of its history.
    ForgetEventsInNewMirror,
    /// A restore takes a cut in which a sender has forgotten an envelope that its receiver has not taken.
    CutIgnoresAcks,
    /// A new release writes its new record and message before the upgrade is finalized.
    WriteNewRecordBeforeFinalizing,
    /// The directory finalizes an upgrade without waiting for the servers that it has not heard.
    FinalizeWithoutSilentServers,
    /// A call or query that requires a role takes any caller.
    IgnoreRequiredRoles,
    /// A gateway welcomes a client without waiting for `onAdmit`.
    WelcomeBeforeAdmission,
    /// A writer sends a kick once, whether or not gateways acknowledge it.
    SendKickOnce,
    /// A kick also ends connections that were admitted after it.
    KickLaterConnections,
    /// A new writer runs its zone on its node's copy of the shared tables, however old that is.
    WriteWithOlderSharedTables,
    /// A zone takes a row whatever version of the shared tables its last zone had used.
    ArriveAheadOfSharedTables,
    /// Nodes take each step of an upload for a version of the shared tables.
    ShowHalfAnUpload,
    /// A stream makes no frame while its gateway cannot read the shared shard.
    WaitForSharedShard,
    /// A reset leaves out the snapshots of shared tables without waiting for them.
    ResetWithoutWaitingForSharedShard,
    /// A gateway does not ask the nodes for a row whose home has stopped.
    NeverSearchForRows,
    /// A client that has moved to another gateway always waits for a new verdict of `onAdmit`.
    IgnoreEarlierAdmission,
    /// Edges empty each gateway that is slower than the others, and late gateways shed single clients from their regions.
    MoveClientsOffSlowGateways,
    /// A node whose logical clock runs ignores every later timeline.
    KeepEarlierClock,
}

thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
    static HAS_JUST_STRUCK: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

impl Bug {
    pub const ALL: &[Self] = &[
        Self::AcknowledgeBeforeSync,
        Self::FeedUncommitted,
        Self::ArrivalNeedsOnlySource,
        Self::ReleaseNeedsNothing,
        Self::TrustRestartedDisk,
        Self::StartOnDoubtedMajority,
        Self::VouchForOwnDisk,
        Self::HeedSupersededProcess,
        Self::ForgetCallsInMove,
        Self::ResumeOffByOne,
        Self::FramesPassLateZones,
        Self::FramesAwaitOnlyAnchors,
        Self::ClosingsCauseClosings,
        Self::UnseenChangesStayUnpassed,
        Self::LeavingRowsGoUnseen,
        Self::CloseTimeWithoutLogging,
        Self::JoinZoneAtItsFloor,
        Self::GroupWatchesOnlyItsFirst,
        Self::GroupStartsAllTogether,
        Self::GroupKeepsUnwatchedRim,
        Self::SearchListsAbsentRow,
        Self::RoomsOverlap,
        Self::StepsPassWalls,
        Self::GroupSeesThroughWalls,
        Self::FiltersOutlastColumn,
        Self::GroupIgnoresViewersColumn,
        Self::GroupKeepsLastRow,
        Self::GroupListsMembersTwice,
        Self::GroupReadsUnreachedZones,
        Self::GroupLeavesRowsBehind,
        Self::RunDeclinedRequest,
        Self::AdmissionStaysClosed,
        Self::QueueOfLoginsStaysShut,
        Self::SkipOneTimerInTwenty,
        Self::LoseTimersInMove,
        Self::NumberParametersByPosition,
        Self::AcceptChangedAddress,
        Self::ConnectHookForEverySession,
        Self::NeverCloseLeases,
        Self::ForgetSessionsBeyondLeases,
        Self::TakeExpiredArrivals,
        Self::TrustOldReports,
        Self::TimeSilenceByWallClock,
        Self::ConfirmWithoutWitness,
        Self::OverlookPauses,
        Self::OnlineWithoutHooks,
        Self::CloseLeasesOfOtherGateways,
        Self::IgnoreAbsentMintedKeys,
        Self::RespawnOnlyAtHome,
        Self::ReportFailedExchangeAsCommitted,
        Self::TakeOrderedMessagesAsTheyCome,
        Self::EdgePassesOnRefusal,
        Self::TakeAnothersClaim,
        Self::EdgeForgetsFloors,
        Self::EdgeForgetsAnswers,
        Self::EdgePassesOnOldFrames,
        Self::EdgeDropsDeclinedClient,
        Self::EdgeSendsNoHeartbeats,
        Self::RunOlderGame,
        Self::TakeClaimsOfAnyGame,
        Self::EndTickAtException,
        Self::LimitCompletingSteps,
        Self::ShowOwnerBeforeItsRows,
        Self::IgnoreLateArrivalsInRooms,
        Self::EmptyLivingRooms,
        Self::ReuseRoomWithContents,
        Self::ForgetSourceOfLargeOwner,
        Self::TickAgainAfterLatePass,
        Self::ForgetEarlierPeriods,
        Self::SeeRowInTransitAfterArrival,
        Self::RepeatTickAfterFailover,
        Self::ForgetLastTurnInMove,
        Self::StartZoneAgain,
        Self::MissArrivalsInMigration,
        Self::MigrateAlongWithRun,
        Self::MigrateWithoutMarking,
        Self::ReadUnmigratedRows,
        Self::ShowNeighboursUncommitted,
        Self::SeeCrossingRowTwice,
        Self::LimitIgnoresRemovals,
        Self::ChangesOutlastAccess,
        Self::FramesPassPivots,
        Self::LogEventWhereEmitted,
        Self::ForgetEventsInNewMirror,
        Self::CutIgnoresAcks,
        Self::WriteNewRecordBeforeFinalizing,
        Self::FinalizeWithoutSilentServers,
        Self::IgnoreRequiredRoles,
        Self::WelcomeBeforeAdmission,
        Self::SendKickOnce,
        Self::KickLaterConnections,
        Self::WriteWithOlderSharedTables,
        Self::ArriveAheadOfSharedTables,
        Self::ShowHalfAnUpload,
        Self::WaitForSharedShard,
        Self::ResetWithoutWaitingForSharedShard,
        Self::NeverSearchForRows,
        Self::IgnoreEarlierAdmission,
        Self::MoveClientsOffSlowGateways,
        Self::KeepEarlierClock,
    ];

    #[inline(always)]
    pub fn is_planted(self) -> bool {
        ARE_COMPILED && PLANTED.get() == Some(self)
    }

    /// The same for a bug that strikes only at every other chance, beginning with the first after `plant`.
    #[inline(always)]
    pub fn strikes_by_turns(self) -> bool {
        self.is_planted() && !HAS_JUST_STRUCK.replace(!HAS_JUST_STRUCK.get())
    }
}

/// For the cores that this thread runs from now on.
pub fn plant(bug: Option<Bug>) {
    assert!(ARE_COMPILED || bug.is_none(), "a release build has no planted bugs");
    PLANTED.set(bug);
    HAS_JUST_STRUCK.set(false);
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    /// A thread runs many seeds, and each must fail as it would alone.
    #[test]
    fn a_bug_that_strikes_by_turns_begins_afresh_when_it_is_planted() {
        let bug = Bug::MigrateWithoutMarking;
        for _ in 0..2 {
            plant(Some(bug));
            assert_eq!([(); 3].map(|()| bug.strikes_by_turns()), [true, false, true]);
        }
    }
}
