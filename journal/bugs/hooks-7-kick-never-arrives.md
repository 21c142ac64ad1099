# hooks-7: A kicked player plays on for ever if its gateway cannot reach one node

**Status:** fixed

## How it showed

With one link down, a banned player's calls to another zone still committed 60 s after the kick.

## Cause

Kicks went only straight to each gateway, and a gateway served everybody for as long as the directory answered it.

## Fix

- A kick for a gateway that the node does not hear also goes through other nodes.
- In a game with `onAdmit`, a gateway serves on the directory's word only for 10 s after it last heard every zone: all its replicas, or a majority by their own links. Any writer can then reach it through one of those. After that it serves only the players whose own zone confirms them each second, and a zone confirms no connection that it has kicked.
- A kick is kept for 3 s after its last repeat, in case a gateway acknowledges it and dies before the edge has heard. Its age is counted by steady clocks.

## Test

- `a_kick_that_another_node_passes_on_ends_the_connection` and `in_a_game_with_on_admit_the_directory_s_word_keeps_a_player_whose_zone_is_not_heard_for_only_ten_seconds` (gateway)
- `a_kick_for_a_gateway_that_its_node_does_not_hear_goes_through_the_other_replicas` (node)
- `a_connection_that_was_admitted_before_a_kick_is_not_confirmed_after_it` and `no_kicked_session_resumes_for_ten_seconds_however_many_there_are_and_whatever_the_clock_does` (shard)

## Cost

Availability: in a game with `onAdmit`, a player whose own zone has had no majority for 10 s is disconnected, since a gateway cannot tell a stopped zone from one that is kicking players beyond a partition. Until that zone is back, every other player costs one small transaction a second. Messages between servers have changed.
The rows of L3 and L4 state this exception.

## Review

An independent review measured the cost with six nodes, eight zones and 60 players. One node was killed and later replaced: nobody was disconnected, and no zone made an extra transaction. Two were killed, which stopped three zones: only those zones' players were disconnected, and each other player cost one transaction a second. The cost cannot be avoided if a kick is to end a connection during a partition that lasts. It is now stated in L3 itself.
