//! `zonedb sole-issuer`: lets issuers' users into a world that began before release 0.4.

use anyhow::{Context, Result};
use zonedb_format::command::Command;
use zonedb_operator::Operator;
use zonedb_server::access::Access;

#[derive(clap::Args)]
#[command(after_help = "\
Releases before 0.4 did not record whose user has which key, so such a world refuses an issuer's user whose key is unclaimed.
So does a world that has loaded its export, and one of release 0.4 whose record of commands no longer shows how it began.
After this command, that key goes to the first user who signs in under it. If a second issuer has had users here, or ever will,
list each issuer's subjects with `zonedb load --subjects FILE --issuer ISS` instead, or a stranger can get a player's character.")]
pub struct Args {
    #[command(flatten)]
    access: Access,
}

pub async fn run(args: Args) -> Result<()> {
    open_keys(&super::reach(&args.access).await?, "there has been one issuer").await?;
    println!("Each unclaimed key now goes to the first user who signs in under it.");
    Ok(())
}

/// Ends the world's wait for a word on its issuers.
pub async fn open_keys(operator: &Operator, details: &str) -> Result<()> {
    operator
        .record(Command::ISSUERS, details)
        .await
        .context("cannot record the word on issuers: run this again")
}

/// Begins that wait, for the rows of a world that had it, unless the word has been given here.
pub async fn close_keys(operator: &Operator) -> Result<()> {
    if !operator.commands().await?.iter().any(|command| command.name == Command::ISSUERS) {
        operator.record(Command::ISSUERS_AWAITED, "for the keys of an exported world").await?;
        eprintln!(
            "These rows may be from before release 0.4, so no issuer's user gets an unclaimed key until you have said whose \
             they are: see `zonedb sole-issuer --help`."
        );
    }
    Ok(())
}
