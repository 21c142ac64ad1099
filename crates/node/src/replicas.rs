//! A node's replicas, and which of them have something to do. No poll looks at the others.

use crate::context::NodeContext;
use crate::replica::Replica;
use std::collections::BTreeSet;
use zonedb_format::replica::GroupId;
use zonedb_model::{FastMap, Moment};

struct Hosted {
    replica: Replica,
    touched: bool,
    /// Its entry in `alarms`.
    alarm: Option<Moment>,
}

impl Hosted {
    /// An alarm that is too early does no harm, and leaving it is cheaper than moving it.
    fn wake_by(&mut self, at: Moment, group: GroupId, alarms: &mut BTreeSet<(Moment, GroupId)>) {
        if self.alarm.is_none_or(|alarm| at < alarm) {
            self.alarm.replace(at).map(|old| alarms.remove(&(old, group)));
            alarms.insert((at, group));
        }
    }
}

#[derive(Default)]
pub struct Replicas {
    hosted: FastMap<GroupId, Box<Hosted>>,
    touched: Vec<GroupId>,
    alarms: BTreeSet<(Moment, GroupId)>,
}

impl Replicas {
    pub fn insert(&mut self, group: GroupId, replica: Replica) {
        self.hosted.insert(group, Box::new(Hosted { replica, touched: true, alarm: None }));
        self.touched.push(group);
    }

    pub fn remove(&mut self, group: GroupId) -> Option<Replica> {
        let hosted = self.hosted.remove(&group)?;
        hosted.alarm.map(|alarm| self.alarms.remove(&(alarm, group)));
        Some(hosted.replica)
    }

    pub fn get(&self, group: GroupId) -> Option<&Replica> {
        self.hosted.get(&group).map(|hosted| &hosted.replica)
    }

    /// For an input that leaves nothing to be done.
    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut Replica> {
        self.hosted.get_mut(&group).map(|hosted| &mut hosted.replica)
    }

    /// The replica will be advanced at the next poll.
    pub fn touch(&mut self, group: GroupId) -> Option<&mut Replica> {
        let hosted = self.hosted.get_mut(&group)?;
        if !std::mem::replace(&mut hosted.touched, true) {
            self.touched.push(group);
        }
        Some(&mut hosted.replica)
    }

    /// The replica will be advanced at `at`, or before.
    pub fn touch_by(&mut self, group: GroupId, at: Moment, now: Moment) -> Option<&mut Replica> {
        if at <= now {
            return self.touch(group);
        }
        let hosted = self.hosted.get_mut(&group)?;
        hosted.wake_by(at, group, &mut self.alarms);
        Some(&mut hosted.replica)
    }

    /// Gives a replica an input. Most are steps on the way to a commit, after which advancing would find nothing.
    pub fn give(&mut self, group: GroupId, now: Moment, input: impl FnOnce(&mut Replica)) {
        if let Some(hosted) = self.hosted.get_mut(&group) {
            input(&mut hosted.replica);
            let at = hosted.replica.advance_by(now);
            self.touch_by(group, at, now);
        }
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.hosted.keys().copied().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.hosted.values().map(|hosted| &hosted.replica)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.hosted.values_mut().map(|hosted| &mut hosted.replica)
    }

    pub fn rouse_all(&mut self, now: Moment) {
        for group in self.groups() {
            self.touch(group).expect("it is hosted").rouse(now);
        }
    }

    pub fn ring_alarms(&mut self, now: Moment) {
        while let Some(&(at, group)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.alarms.remove(&(at, group));
            self.hosted.get_mut(&group).expect("an alarm is removed with its replica").alarm = None;
            self.touch(group);
        }
    }

    pub fn advance(&mut self, node: &mut NodeContext) {
        for group in self.touched.drain(..) {
            let Some(hosted) = self.hosted.get_mut(&group) else { continue };
            hosted.touched = false;
            let at = hosted.replica.advance(node);
            hosted.wake_by(at, group, &mut self.alarms);
        }
    }

    pub fn next_alarm(&self) -> Option<Moment> {
        self.alarms.first().map(|(at, _)| *at)
    }
}
