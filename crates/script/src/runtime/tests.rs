//! Abandons runs at every allocation, and at arbitrary instructions. The public interface can do neither at will.

#[path = "../../tests/logic/zone.rs"]
mod zone;

use super::*;
use crate::Sources;
use std::sync::atomic::{AtomicBool, Ordering};
use zone::Zone;

/// Each is repeated so many times, and its results kept, so that it fills many of QuickJS's pages of small blocks.
const PROGRAMS: &[(u32, &str)] = &[
    (100, "keep.bind(null, n, {}, [n])"),
    (100, "({ n, ['key' + n]: [n, n], get also() { return n } })"),
    (100, "new (class extends Error { field = n; static { this.n = n } })('message ' + n)"),
    (100, "new Map([[n, new Set(['a' + n, {}])], ['b' + n, new WeakMap([[keep, n]])]])"),
    (4, "new RegExp(`(?<word>a{${n % 9}})|\\\\p{Lu}`, 'dgu').exec('aaaaaaaaaB')"),
    (
        4,
        "`${n},b,c`.replace(/(\\w),/g, (all) => all + all).split(',').map((part) => part.padEnd(600).normalize())",
    ),
    (
        25,
        "JSON.parse(JSON.stringify({ n, list: [1.5, 'é' + n, { deep: [[n]] }] }, null, 2), (_, value) => value)",
    ),
    (100, "[...(function* (...all) { try { yield* all } finally { keep(all) } })(n, {}, [])]"),
    (4, "Array.from({ length: 80 }, (_, at) => [String(at * n)]).sort().flat().toSpliced(1, 2, n)"),
    (
        25,
        "[new Float64Array(n + 70).subarray(1), new DataView(new ArrayBuffer(n + 1)), new Date(n, 1).toString()]",
    ),
    (
        100,
        "Object.groupBy(Object.entries({ ...ctx.get(hero, 1), n }).values().drop(1).toArray(), ([key]) => key + n)",
    ),
    (
        100,
        "(() => { try { null[Symbol('s' + n)] } catch (error) { const cycle = { error }; return cycle.self = cycle } })()",
    ),
    (
        25,
        "[ctx.get(hero, ctx.insert(hero, { at: { x: n, y: 1 }, tags: ['t' + n] })), ctx.within(hero, { x: 0, y: 1 }, 3)]",
    ),
    (
        100,
        "[ctx.log({ n, toJSON: () => [n] }), ctx.send(hero, 1, note, { text: 'n' + n }), (n * 1.1).toString(3)]",
    ),
];

struct Subject {
    runtime: Runtime,
    expected: Result<Value, String>,
}

impl Subject {
    fn new(times: u32, program: &str, time_limit: Option<TimeLimit>) -> Self {
        let source = format!(
            "import {{ table, t, call, handler }} from 'zonedb';
            export const hero = table({{ id: t.key(), at: t.position(), tags: t.list(t.string()) }});
            export const note = handler({{ text: t.string() }}, () => {{}});
            const keep = (value) => value;
            export const work = call(hero, {{ skip: t.u8() }}, (ctx, {{ skip }}) => {{
                const all = Array.from({{ length: skip }}, (_, n) => [{{ n }}, 'pad'.repeat(n), keep.bind(n)]);
                for (let n = 0; n < {times}; n++) all.push({program});
                return JSON.stringify(all.at(-1), (key, value) => key === 'self' ? 0 : value) ?? 'a function';
            }});"
        );
        let (engine, declared) =
            crate::start(&crate::compile(&Sources::single(&source), None).unwrap()).unwrap();
        let runtime = Runtime::new(engine, &declared, time_limit).unwrap();
        let mut subject = Self { runtime, expected: Ok(Value::Null) };
        subject.expected = subject.run(0);
        assert!(subject.expected.is_ok(), "{program}: {:?}", subject.expected);
        subject
    }

    /// `skip` moves the pages' boundaries, so that other allocations of the program are the ones to need a new page.
    fn run(&mut self, skip: i64) -> Result<Value, String> {
        self.runtime
            .run(Entry::Call("work"), &Cells::numbered([Value::Int(skip)]), &mut Zone::default())
            .map_err(|error| error.reason)
    }
}

#[test]
fn a_run_can_be_out_of_memory_at_any_allocation() {
    for &(times, program) in PROGRAMS {
        let (mut subject, mut failures, mut blamed) = (Subject::new(times, program, None), 0, 0);
        for skip in [0, 7, 23] {
            for allowed in 0.. {
                // SAFETY: no run is under way. Every attempt begins alike, so that `allowed` misses no allocation.
                unsafe { subject.runtime.engine.heap.arena.restore() };
                subject.runtime.engine.heap.allocations_left.set(Some(allowed));
                let result = subject.run(skip);
                if subject.runtime.engine.heap.allocations_left.take().is_some() {
                    assert_eq!(result, subject.expected, "{program}");
                    break;
                }
                let reason = result.expect_err(program);
                assert!(reason.contains("too much memory"), "{program}: {reason}");
                (failures, blamed) = (failures + 1, blamed + usize::from(reason.starts_with("index.ts:")));
                assert_eq!(subject.runtime.engine.heap.arena.growth_bytes(), 0);
                assert_eq!(subject.run(0), subject.expected, "{program}, after allocation {allowed}");
            }
        }
        assert!(blamed >= 6, "{program}: {blamed} of {failures} failures named a line");
    }
}

#[test]
fn a_run_can_be_stopped_at_any_instruction() {
    let limit = TimeLimit { clock: || Duration::ZERO, limit: Duration::from_secs(3600) };
    for &(times, program) in PROGRAMS {
        let mut subject = Subject::new(times, program, Some(limit));
        let (stop, is_done) = (subject.runtime.watchdog.as_ref().unwrap().trigger(), &AtomicBool::new(false));
        let wrong = std::thread::scope(|scope| {
            scope.spawn(move || {
                for pause in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                    std::thread::sleep(Duration::from_micros(pause * 37 % 2000));
                    stop();
                }
            });
            let mut stopped = 0;
            let wrong = loop {
                match subject.run(0) {
                    Err(reason) if reason.contains("too long") => stopped += 1,
                    result if result != subject.expected => break Some(result),
                    _ => {}
                }
                if stopped == 100 {
                    break None;
                }
            };
            is_done.store(true, Ordering::Relaxed);
            wrong
        });
        assert_eq!(wrong, None, "{program}");
        assert_eq!(subject.run(0), subject.expected, "{program}");
    }
}

/// These functions make their results while they have the host. A run that was stopped there once stopped its process.
#[test]
fn a_run_can_be_stopped_while_it_has_borrowed_its_host() {
    let limit = TimeLimit { clock: || Duration::ZERO, limit: Duration::from_secs(3600) };
    for program in ["Math.random()", "Date.now()", "ctx.caller", "ctx.key", "ctx.sender", "ctx.get(hero, 1)"]
    {
        let mut subject = Subject::new(1, program, Some(limit));
        let stop = subject.runtime.watchdog.as_ref().unwrap().trigger();
        let mut zone = Zone { on_read: Some(Rc::new(stop)), ..Zone::default() };
        let reason = subject.runtime.run(Entry::Call("work"), &Cells::numbered([Value::Int(0)]), &mut zone);
        let is_late =
            |error: &RunError| error.kind == RunErrorKind::OutOfTime && error.reason.contains("too long");
        assert!(reason.as_ref().is_err_and(is_late), "{program}: {reason:?}");
        assert_eq!(subject.run(0), subject.expected, "{program}");
    }
}

#[test]
#[should_panic = "the host is broken"]
fn the_game_cannot_catch_a_panic_of_the_host() {
    let mut subject =
        Subject::new(1, "(() => { try { return ctx.get(hero, 1) } catch { return 0 } })()", None);
    let mut zone = Zone { on_read: Some(Rc::new(|| panic!("the host is broken"))), ..Zone::default() };
    let _ = subject.runtime.run(Entry::Call("work"), &Cells::numbered([Value::Int(0)]), &mut zone);
}
