-- The functions of format version 5 that no longer exist, or that CREATE OR REPLACE cannot give their present signatures.
DROP FUNCTION IF EXISTS pgrekey.get_shard_name;
DROP FUNCTION IF EXISTS pgrekey.assert_objects, pgrekey.check_objects_once, pgrekey.count_overloads, pgrekey.prepare_object_check,
    pgrekey.refuse_shard_time(name, name);
