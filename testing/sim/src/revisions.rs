//! Sequences of revisions of a game, in which parameters, calls' addresses and hooks change from each to the next.
//!
//! Each revision is compiled against the one before, as `zonedb publish` does. If the compiler refuses a call's new
//! address, the revision takes the remedy that the compiler gives: it exports the changed call under a new name.

use crate::dice::Dice;
use std::sync::Arc;
use zonedb_model::planted::Bug;
use zonedb_model::schema::Game;
use zonedb_script::Sources;

/// How many different sequences there are. Each costs every thread a runtime for each of its revisions.
pub const SEQUENCES: u8 = 4;
/// One more sequence, whose revisions also grow: see [`growth`].
pub const GROWING: u8 = SEQUENCES;
const REVISIONS: usize = 12;

/// A handler logs this if a message's or timer's arguments reach it under other names.
pub const WRONG_ARGUMENTS: &str = "a handler's arguments were swapped";
/// A growing game logs these if it meets a row that a later revision wrote, or is not given a claim that it reads.
pub const LATER_ROW: &str = "a game met a row of a later game";
pub const MISSING_CLAIM: &str = "a claim was missing";

/// What every player's credential says, beside its roles.
pub fn claims() -> Vec<(String, String)> {
    (0..REVISIONS).map(|revision| (format!("claim{revision}"), "true".into())).collect()
}

/// The table that the hooks run on, if there are any. Each hook that really runs inserts a row into `visit`.
const HOOK_TABLES: [Option<&str>; 5] =
    [Some("player"), Some("player"), Some("player"), Some("account"), None];

/// The table of the call `mark`, and how its key is given.
const ADDRESSES: [(&str, &str); 3] = [("player", ""), ("player", ".addressedTo(\"on\")"), ("account", "")];

/// Compiles one sequence. Each revision is one of `bases` with the changing parts appended.
pub fn compile_sequence(bases: &[String; 2], sequence: u8) -> Vec<Arc<Game>> {
    let mut dice = Dice::new(sequence.into());
    let (mut games, mut mark_names, mut address) = (Vec::<Arc<Game>>::new(), 0, 0);
    for revision in 0..REVISIONS {
        let mut source =
            [bases[dice.roll(0..2)].as_str(), &parameters(&mut dice), &hooks(&mut dice)].concat();
        if sequence == GROWING {
            source = source.replace(STEP, "grow(ctx);") + &growth(revision);
        }
        if dice.chance(0.5) {
            address = (address + dice.roll(1..ADDRESSES.len())) % ADDRESSES.len();
        }
        let compile = |name: u32| {
            let (table, key) = ADDRESSES[address];
            let mark =
                format!("export const mark{name} = call({table}, {{ on: t.key() }}, () => {{}}){key};");
            zonedb_script::compile(&Sources::single(&format!("{source}{mark}")), games.last().map(|it| &**it))
        };
        let game = compile(mark_names).or_else(|_| {
            mark_names += 1;
            compile(mark_names)
        });
        let game = game.expect("the simulator's game compiles");
        if let Some(previous) = games.last().filter(|_| !Bug::NumberParametersByPosition.is_planted()) {
            let broken = zonedb_script::broken_handlers(previous, &game);
            assert_eq!(broken, [], "`zonedb publish` would refuse this revision");
        }
        games.push(Arc::new(game));
    }
    games
}

/// Declares `always` and about half of `sometimes`, in a random order.
fn declare(dice: &mut Dice, always: &[&str], sometimes: &[&str]) -> String {
    let mut params = always.to_vec();
    params.extend(sometimes.iter().filter(|_| dice.chance(0.6)));
    params.sort_by_cached_key(|_| dice.bits());
    format!("{{ {} }}", params.join(", "))
}

fn parameters(dice: &mut Dice) -> String {
    let optional = ["c: t.u32().optional()", "d: t.u32().optional()", "e: t.u32()"];
    let echo = declare(dice, &["a: t.u32()", "b: t.u32()"], &optional);
    let region =
        declare(dice, &["radius: t.float()", "hp_above: t.float()"], &["hp_below: t.float().optional()"]);
    let filter = if region.contains("hp_below") { ".where(\"hp\", \"<\", args.hp_below)" } else { "" };
    let compare = declare(dice, &["low: t.u32()", "high: t.u32()"], &[]);
    format!(
        r#"
export const account = table({{ id: t.key() }});
export const visit = table({{ id: t.key(), player: t.key() }});

export const echo = call(player, {echo}, (ctx, args) => {{
  {STEP}
  return Object.entries(args).filter(([, value]) => value != null).map(([name, value]) => `${{name}}=${{value}}`).sort();
}});

export const region = query({region}, (q, args) =>
  q.from(player, npc).where("hp", ">", args.hp_above){filter}.within(args.radius).of(player, q.caller),
);

export const relay = call(player, {{ to: t.key() }}, (ctx, {{ to }}) => {{
  {STEP}
  ctx.send(player, to, compare, {{ low: 1, high: 2 }});
  ctx.setTimer(player, ctx.caller, compare, 300, {{ low: 1, high: 2 }});
}});

export const compare = handler({compare}, (ctx, {{ low, high }}) => {{
  {STEP}
  if (low !== 1 || high !== 2) ctx.log("{WRONG_ARGUMENTS}");
}}).returned(() => {{}});
"#
    )
}

/// Marks where a growing game takes a step.
const STEP: &str = "/* step */";

/// Each step reads the player's `growth` row, and brings it up to this revision.
fn growth(revision: usize) -> String {
    let each = |text: fn(usize) -> String| (0..=revision).map(text).collect::<String>();
    let (variants, columns) =
        (each(|n| format!("'stage{n}', ")), each(|n| format!("ring{n}: t.u8().default(0), ")));
    let tables =
        each(|n| format!("export const shoot{n} = table({{ id: t.key(), at: t.owner(player) }});\n"));
    // Every third revision reads no claim, so that it also runs the calls of gateways which have another game.
    let (claim, reads_claim) = (format!("'claim{revision}'"), revision % 3 != 2);
    let declared = if reads_claim { format!("export const used = claims({claim});") } else { String::new() };
    format!(
        r#"
import {{ claims }} from "zonedb";
{tables}{declared}
export const growth = table({{ id: t.key(), at: t.owner(player), stage: t.enum({variants}), {columns} }});

function grow(ctx) {{
  if ({reads_claim} && ctx.sender === null && ctx.caller !== null && !ctx.claim({claim})) ctx.log("{MISSING_CLAIM}");
  if (!ctx.get(player, ctx.key)) return;
  const [at, stage] = [{{ owner: ctx.key }}, "stage{revision}"];
  let rows;
  try {{
    rows = ctx.ownedBy(growth, ctx.key);
  }} catch {{
    return ctx.log("{LATER_ROW}");
  }}
  if (rows[0]?.stage === stage) return;
  ctx.update(growth, rows[0]?.id ?? ctx.insert(growth, {{ at, stage }}), {{ stage, ring{revision}: 1 }});
  ctx.insert(shoot{revision}, {{ at }});
}}
"#
    )
}

fn hooks(dice: &mut Dice) -> String {
    let Some(table) = dice.pick(&HOOK_TABLES) else { return String::new() };
    let hook = "(ctx) => { ctx.insert(visit, { player: ctx.key }); }";
    format!(
        "export const wake = onConnect({table}, {hook});\nexport const sleep = onDisconnect({table}, {hook});\n"
    )
}
