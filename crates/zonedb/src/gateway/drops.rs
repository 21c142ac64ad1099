//! Whether this machine's own network is full. Retransmissions cannot say: players' links lose packets too.

#[derive(Default)]
pub struct Drops {
    last: Option<u64>,
}

impl Drops {
    /// Whether any device has dropped outgoing packets since the last look. Only Linux tells.
    pub fn look(&mut self) -> bool {
        let now = std::fs::read_to_string("/proc/net/dev").ok().map(|table| dropped(&table));
        std::mem::replace(&mut self.last, now).zip(now).is_some_and(|(before, now)| now > before)
    }
}

fn dropped(table: &str) -> u64 {
    let of_device = |line: &str| line.split_once(':')?.1.split_whitespace().nth(11)?.parse::<u64>().ok();
    table.lines().filter_map(of_device).sum()
}

#[test]
fn only_outgoing_drops_count() {
    let table =
        "Inter-| Receive | Transmit\n lo: 1 2 3 4 5 6 7 8 9 10 11 12 13\n eth0:1 2 3 4 5 6 7 8 9 10 11 30 13";
    assert_eq!(dropped(table), 42);
}
