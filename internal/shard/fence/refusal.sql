-- Precedes each assert_failure, which a handler that names it can catch. The router fails a statement that succeeds after this notice.
CREATE OR REPLACE FUNCTION pgrekey.report_signal(constraint_name text, message text, detail text, hint text) RETURNS void
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('pgrekey.is_routed', true) = 'on' AND current_setting('pgrekey.ignores_signals', true) IS DISTINCT FROM 'on' THEN
        RAISE INFO USING ERRCODE = 'PR070', CONSTRAINT = constraint_name, MESSAGE = message, DETAIL = concat(detail), HINT = concat(hint);
    END IF;
END $$;

-- Raises the error of the fence's code that can run in a trigger. An exception handler that caught it would let the statement
-- succeed without the refused write. So if other code encloses the trigger, the SQLSTATE is assert_failure, which WHEN OTHERS
-- does not catch. The constraint name always ends with code, which DecodeRefusal restores.
CREATE OR REPLACE FUNCTION pgrekey.raise_refusal(code text, message text, hint text DEFAULT NULL) RETURNS void
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    constraint_name CONSTANT text := 'pgrekey_refusal_' || code;
    call_stack text;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    -- The last line is the outermost call. Only its signature is independent of lc_messages.
    IF pg_trigger_depth() > 1 OR pg_trigger_depth() = 1
        AND split_part(call_stack, chr(10), -1) !~ '(_[0-9a-f]{16}|refuse_statement|adjust_time|check_new_partition)[(][)]' THEN
        code := 'assert_failure';
        PERFORM pgrekey.report_signal(constraint_name, message, NULL, hint);
    END IF;
    IF hint IS NULL THEN
        RAISE USING ERRCODE = code, MESSAGE = message, CONSTRAINT = constraint_name;
    END IF;
    RAISE USING ERRCODE = code, MESSAGE = message, CONSTRAINT = constraint_name, HINT = hint;
END $$;

-- Fails an UPDATE from which the router has omitted an assignment that would change the row. The router then sends the client's statement.
-- The cost makes the planner test the statement's own conditions first.
CREATE OR REPLACE FUNCTION pgrekey.refuse_omitted_assignment() RETURNS boolean LANGUAGE plpgsql VOLATILE COST 20 AS $$
BEGIN
    RAISE EXCEPTION 'the update changes a unique column, so the router repeats it' USING ERRCODE = 'PR056';
END $$;
