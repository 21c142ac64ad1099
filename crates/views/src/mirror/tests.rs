use super::*;
use std::cell::Cell;
use zonedb_format::log::{Change, Txn};
use zonedb_model::{Key, Row, Value};

const ZONE: Rect = Rect { min: Point { x: 0, y: 0 }, max: Point { x: 1000, y: 1000 } };
const TABLES: [TableId; 2] = [TableId(0), TableId(1)];

fn mirror() -> Mirror {
    Mirror::empty(ShardId(0), FeedFilter::ALL, ZONE, Position(0), Stamp(0))
}

fn commit(mirror: &mut Mirror, changes: impl IntoIterator<Item = Change>) {
    let stamp = Stamp(mirror.head().0 + 1);
    mirror.apply(Arrival::default(), Txn { stamp, changes: changes.into_iter().collect(), ..Txn::default() });
}

fn scramble(number: u64) -> u64 {
    let product = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ product >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 24
}

fn owner(number: u64) -> RowId {
    RowId::new(TableId(0), Key(1_000_000 + number % 3))
}

/// The change with this number in a zone of 1,000 rows. Some change a thousand times as often as others.
fn change(mirror: &Mirror, number: u64) -> Change {
    let [pace, key, kind, x, y] = [0, 1, 2, 3, 4].map(|draw| scramble(5 * number + draw));
    let key = key % [10, 100, 1000][pace as usize % 3];
    let id = RowId::new(TABLES[key as usize % 2], Key(key));
    let point = Point { x: (x % 1000) as i32, y: (y % 1000) as i32 };
    let new = Cells::numbered([if key % 5 == 0 { Value::Row(owner(x)) } else { Value::Point(point) }]);
    match mirror.rows.get(&id).map(|row| row.cells.clone()) {
        None => Change::Insert(Row { id, cells: new }),
        Some(cells) if kind % 8 == 0 => Change::Delete(Row { id, cells }),
        Some(old) => Change::Update { id, old, new },
    }
}

/// What some searches and the owners' lists give at a position.
fn read(mirror: &Mirror, position: Position) -> Vec<Vec<(RowId, Vec<u8>)>> {
    let (work, mut results) = (Work::default(), Vec::new());
    let entry = |(id, cells): (RowId, &Cells)| (id, cells.view().bytes().to_vec());
    let middle = Rect::around(Point { x: 400, y: 620 }, 130);
    for (tables, area) in [(&TABLES[..], ZONE), (&TABLES[..], middle), (&TABLES[1..], middle)] {
        let mut rows = Vec::new();
        let visit = |found: Found| {
            assert_eq!(found.cells().place(), Place::At(found.point));
            rows.push(entry((found.id, found.cells())));
        };
        mirror.search_at(
            position,
            (tables, None),
            (area, &Ring::EVERYWHERE),
            |point| area.contains(point),
            &work,
            visit,
        );
        // The three filters displace each other's verdicts, and the last is still known at the next read.
        for hash in [2, 3, 5, 2] {
            let passes = &|_, cells: &Cells| Spot::of(Some(cells)).point().x % hash == 0;
            let (filter, ring) = (Some(Filter { hash: hash as u64, passes }), &Ring::EVERYWHERE);
            let [all, passed] = [None, filter].map(|filter| {
                let mut found = Vec::new();
                let visit = |it: Found| found.push((it.id, passes(it.id, it.cells())));
                mirror.search_at(
                    position,
                    (tables, filter),
                    (area, ring),
                    |it| area.contains(it),
                    &work,
                    visit,
                );
                BTreeSet::from_iter(found)
            });
            assert!(all.iter().filter(|(_, passes)| *passes).eq(&passed));
        }
        results.push(rows);
    }
    for (number, table) in (0..3).flat_map(|number| TABLES.map(|table| (number, table))) {
        let rows = mirror.owned_at(position, owner(number), table, RowId::default(), None, &work);
        results.push(rows.map(entry).collect());
    }
    results.iter_mut().for_each(|rows| rows.sort());
    results
}

#[test]
fn a_read_at_an_old_position_finds_what_it_found_when_that_was_the_head() {
    let (mut mirror, mut earlier, mut litter) = (mirror(), VecDeque::new(), Litter::new());
    for number in 1..=30_000 {
        let change = change(&mirror, number);
        commit(&mut mirror, [change]);
        if number % 97 == 0 {
            earlier.push_back((mirror.head(), read(&mirror, mirror.head())));
        }
        if number % 5000 == 0 {
            earlier.drain(..earlier.len().saturating_sub(120));
            mirror.trim(earlier[0].0, &mut litter);
            assert!(earlier.iter().all(|(position, rows)| read(&mirror, *position) == *rows));
        }
    }
}

/// 500 rows keep moving and 2,000 each stand still for a time of their own,
/// so every part of the history has a value that a read wants.
#[test]
fn a_search_tests_no_more_points_for_being_further_behind() {
    let mut mirror = mirror();
    let id = |key| RowId::new(TABLES[0], Key(key));
    let at = |draw: u64| {
        Cells::numbered([Value::Point(Point { x: (draw % 1000) as i32, y: (draw / 1000 % 1000) as i32 })])
    };
    commit(&mut mirror, (0..2500).map(|key| Change::Insert(Row { id: id(key), cells: at(scramble(key)) })));
    let tested = [5_000, 100_000].map(|head| {
        for step in mirror.head().0..head {
            let id = id(if step % 50 == 0 { 500 + step / 50 } else { step % 500 });
            let old = mirror.rows[&id].cells.clone();
            commit(&mut mirror, [Change::Update { id, old, new: at(scramble(step)) }]);
        }
        let (area, tested) = (Rect::around(Point { x: 500, y: 500 }, 100), Cell::new(0));
        let wanted = |point| (tested.set(tested.get() + 1), area.contains(point)).1;
        mirror.search_at(
            Position(1),
            (&TABLES, None),
            (area, &Ring::EVERYWHERE),
            wanted,
            &Work::default(),
            |_| {},
        );
        tested.get()
    });
    assert!(tested[1] < 2 * tested[0], "{tested:?}");
}

#[test]
fn searches_of_the_same_past_come_to_share_a_keyframe() {
    let mut mirror = mirror();
    for number in 1..=10_000 {
        let change = change(&mirror, number);
        commit(&mut mirror, [change]);
    }
    let area = Rect::around(Point { x: 500, y: 500 }, 50);
    let costs = Vec::from_iter((3000..3020).map(|position| {
        let (work, place) = (Work::default(), (area, &Ring::EVERYWHERE));
        mirror.search_at(Position(position), (&TABLES, None), place, |it| area.contains(it), &work, |_| {});
        work.spent()
    }));
    assert!(2 * costs[19] < costs[0], "{costs:?}");
}

#[test]
fn a_keyframe_has_the_rows_that_were_in_transit_at_each_position_of_its_epoch() {
    let (mut mirror, mut due, work) = (mirror(), BTreeMap::<u64, Vec<u64>>::new(), Work::default());
    let transit = |number: u64| {
        let cells = Cells::numbered([Value::Point(Point { x: 1010, y: (scramble(number) % 1200) as i32 })]);
        Transit { row: Row { cells, ..transit(number).row }, ..transit(number) }
    };
    let (area, mut compared) = (Rect::around(Point { x: 1100, y: 900 }, 200), 0);
    for now in 1..=9000u64 {
        due.entry(now + if now % 500 == 3 { 4000 } else { 1 + scramble(now) % 20 }).or_default().push(now);
        let released = due.remove(&now).into_iter().flatten().map(|it| Change::Release(transit(it)));
        commit(&mut mirror, released);
        commit(&mut mirror, [Change::Depart { transit: transit(now), old: None }]);
        mirror.trim(Position(2 * now.saturating_sub(3000)), &mut Litter::new());
        for position in [0, 1].map(|later| Position(mirror.history.oldest().0 + later)) {
            let Some(keyframe) = mirror.keyframe_of_transits(position, &work) else { continue };
            let mut found = Vec::new();
            keyframe
                .search(position, (area, |it| area.contains(it)), None, &work, |it, _| found.push(it.seq));
            found.sort();
            let wanted =
                mirror.transits_at(position, &work).filter(|it| Spot::of(Some(&it.row.cells)).is_in(area));
            assert!(BTreeSet::from_iter(wanted.map(|it| it.seq)).into_iter().eq(found));
            compared += 1;
        }
    }
    assert!(compared > 12_000);
}

fn transit(number: u64) -> Transit {
    let row =
        Row { id: RowId::new(TABLES[0], Key(number)), cells: Cells::numbered([Value::Row(owner(number))]) };
    Transit { row, to: ShardId(1), seq: Seq(number) }
}

/// All the rows that were in transit, and those of one owner.
fn in_transit(mirror: &Mirror, position: Position, work: &Work) -> [Vec<Seq>; 2] {
    let all = Vec::from_iter(mirror.transits_at(position, work).map(|it| it.seq));
    let owned = Vec::from_iter(mirror.transits_with(position, Some(owner(0)), work).map(|it| it.seq));
    [all, owned].map(|mut list| (list.sort(), list).1)
}

#[test]
fn the_rows_that_were_in_transit_are_found_without_a_look_at_all_that_have_left_since() {
    let (mut mirror, mut earlier) = (mirror(), Vec::new());
    let read = |mirror: &Mirror, position| in_transit(mirror, position, &Work::default());
    // Each takes up to 20 transactions, so they overtake each other.
    for now in 1..=2000u64 {
        let released = (now.saturating_sub(20).max(1)..now).filter(|it| it + 1 + scramble(*it) % 20 == now);
        let departure = Change::Depart { transit: transit(now), old: None };
        commit(&mut mirror, released.map(|it| Change::Release(transit(it))).chain([departure]));
        earlier.push((mirror.head(), read(&mirror, mirror.head())));
    }
    mirror.trim(Position(500), &mut Litter::new());
    for (position, rows) in &earlier[499..] {
        assert_eq!(read(&mirror, *position), *rows);
        assert!(mirror.released_later(*position, *position).len() <= 40);
    }
}

/// edges-860: a few rows wait for a stopped zone, while many others come and go.
#[test]
fn a_row_that_was_long_in_transit_does_not_make_a_read_look_at_all_that_left_meanwhile() {
    let (mut mirror, mut earlier, mut due) = (mirror(), Vec::new(), BTreeMap::<u64, Vec<u64>>::new());
    for now in 1..=5000u64 {
        let wait = if now % 500 == 3 { 4990 - now } else { 1 + scramble(now) % 20 };
        due.entry(now + wait).or_default().push(now);
        let released = due.remove(&now).into_iter().flatten().map(|it| Change::Release(transit(it)));
        commit(&mut mirror, released.chain([Change::Depart { transit: transit(now), old: None }]));
        earlier.push((mirror.head(), in_transit(&mirror, mirror.head(), &Work::default())));
    }
    for oldest in [1, 2500, 4995] {
        mirror.trim(Position(oldest), &mut Litter::new());
        for (position, rows) in &earlier[oldest as usize - 1..] {
            let work = Work::default();
            assert_eq!(in_transit(&mirror, *position, &work), *rows);
            assert!(work.spent() <= Step::Change.times(80), "{:?} at {position:?}", work.spent());
            assert!(
                position.0 > 4900 || !work.spent().is_zero(),
                "the rows that were passed over are counted"
            );
        }
    }
}

#[test]
fn rows_that_are_read_by_key_at_an_old_position_have_the_values_that_they_had_then() {
    let (mut mirror, mut earlier, work) = (mirror(), Vec::new(), Work::default());
    let ids = Vec::from_iter((0..1000).step_by(7).map(|key| RowId::new(TABLES[key as usize % 2], Key(key))));
    for number in 1..=30_000 {
        let mut changes = vec![change(&mirror, number)];
        // Some transactions change a row twice.
        if let Change::Update { id, new, .. } = changes[0].clone()
            && number % 3 == 0
        {
            changes.push(Change::Update { id, old: new, new: Cells::numbered([Value::Row(owner(number))]) });
        }
        commit(&mut mirror, changes);
        if number % 397 == 0 {
            let values = ids.iter().filter_map(|id| Some((*id, mirror.rows.get(id)?.cells.clone())));
            earlier.push((mirror.head(), BTreeMap::from_iter(values)));
        }
    }
    mirror.trim(earlier[10].0, &mut Litter::new());
    for (position, values) in &earlier[10..] {
        assert!(ids.iter().all(|id| mirror.row_at(*position, *id, &work) == values.get(id)));
        for some in ids.chunks(20) {
            let changed = some.iter().copied().filter(|id| mirror.unchanged_since(*position, *id).is_none());
            let changed = FastSet::from_iter(changed);
            let found = BTreeMap::from_iter(mirror.lost_values(*position, &changed, &work));
            assert_eq!(found, changed.iter().filter_map(|id| Some((*id, values.get(id)?))).collect());
        }
    }
}

/// The work of reading `count` rows by key, `behind` changes before the head. In every 50 changes some row changes for
/// the first time, so every part of the history has a value that a read may want. These rows do so at the very end.
fn work_of_reading_calm_rows(count: u64, behind: u64) -> std::time::Duration {
    let (mut mirror, work) = (mirror(), Work::default());
    let (id, cells) = (|key| RowId::new(TABLES[0], Key(key)), Cells::numbered([Value::Row(owner(0))]));
    commit(&mut mirror, (0..5000).map(|key| Change::Insert(Row { id: id(key), cells: cells.clone() })));
    let others = (0..behind).map(|step| if step % 50 == 0 { 600 + step / 50 } else { 100 + step % 500 });
    for key in others.chain(0..count) {
        commit(&mut mirror, [Change::Update { id: id(key), old: cells.clone(), new: cells.clone() }]);
    }
    assert_eq!(mirror.lost_values(Position(1), &(0..count).map(id).collect(), &work).len() as u64, count);
    work.spent()
}

/// edges-910.
#[test]
fn reading_rows_that_seldom_change_by_key_costs_no_more_for_being_further_behind() {
    for count in [1, 20] {
        let [near, far] = [10_000, 100_000].map(|behind| work_of_reading_calm_rows(count, behind));
        assert!(far < 2 * near, "{near:?} and {far:?}");
    }
}
