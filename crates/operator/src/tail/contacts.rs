//! Which nodes answer a tail. A feed opens only on a node that has answered, so one that hangs delays a tail once, and briefly.

use crate::hub::LOOK_ELSEWHERE_AFTER;
use tokio::time::Instant;
use zonedb_model::{FastMap, NodeId};

#[derive(Clone, Copy)]
enum Contact {
    Pinged(Instant),
    Heard,
    /// Its link has broken, or it has left a ping or a feed's renewals unanswered.
    Silent,
}

#[derive(Default)]
pub struct Contacts(FastMap<NodeId, Contact>);

impl Contacts {
    /// Returns whether that is news.
    pub fn hear(&mut self, node: NodeId) -> bool {
        !matches!(self.0.insert(node, Contact::Heard), Some(Contact::Heard))
    }

    pub fn lose(&mut self, node: NodeId) {
        self.0.insert(node, Contact::Silent);
    }

    /// The nodes to ping again.
    pub fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, it)| matches!(it, Contact::Silent)).map(|(node, _)| *node)
    }

    /// The first of `nodes` that answers, or `None` while an earlier one may be about to. If all are silent, the first is tried.
    pub fn choose(
        &mut self,
        now: Instant,
        mut nodes: impl Iterator<Item = NodeId> + Clone,
        mut ping: impl FnMut(NodeId),
    ) -> Option<NodeId> {
        for node in nodes.clone() {
            let contact = self.0.entry(node).or_insert_with(|| {
                ping(node);
                Contact::Pinged(now)
            });
            match *contact {
                Contact::Heard => return Some(node),
                Contact::Pinged(at) if now - at < LOOK_ELSEWHERE_AFTER => return None,
                _ => *contact = Contact::Silent,
            }
        }
        nodes.next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_hangs_is_awaited_once_and_used_again_when_it_answers() {
        let (mut contacts, mut pinged, nodes) = (Contacts::default(), Vec::new(), [1, 2].map(NodeId));
        let mut choose =
            |contacts: &mut Contacts, at| contacts.choose(at, nodes.into_iter(), |it| pinged.push(it));
        let start = Instant::now();
        let later = start + LOOK_ELSEWHERE_AFTER;
        assert_eq!([start, later].map(|at| choose(&mut contacts, at)), [None; 2]);
        contacts.hear(nodes[1]);
        assert_eq!(choose(&mut contacts, later), Some(nodes[1]));
        assert_eq!(Vec::from_iter(contacts.silent()), [nodes[0]]);
        contacts.hear(nodes[0]);
        assert_eq!(choose(&mut contacts, later), Some(nodes[0]));
        assert_eq!(pinged, nodes);
    }
}
